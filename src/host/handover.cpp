#include "host/handover.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "base/hash.h"
#include "base/json.h"
#include "base/stop.h"
#include "base/thread.h"
#include "control/client.h"
#include "host/admission.h"
#include "net/local_socket.h"
#include "protocol/timing.h"

namespace ccr::host {
namespace {

constexpr int kVersion = 1;
constexpr Duration kStepLimit = 5s;
constexpr Duration kSuccessorsPatience = 1min;  // for all switchovers
constexpr Duration kListenInterval = 200ms;
constexpr Duration kRetryAfter = 20ms;
constexpr size_t kMaxDescriptionSize = kGiB;

// A packet is too small for a spec and a lineage, so they go in a file.
Result<Fd> write_description(const copy::OldImage& old) {
  Bytes bytes;
  Writer writer(bytes);
  writer.sized(as_bytes(json_text(Json(old.spec))));
  writer.raw(old.lineage.encode());
  Fd file(::memfd_create("ccr-handover", MFD_CLOEXEC));
  if (!file) return fail_errno("make a file in memory");
  CCR_TRY(write_at(file.get(), bytes, 0));
  return file;
}

Result<copy::OldImage> read_old_image(Services& services, const Json& message, std::vector<Fd> files) {
  return reading_json("an image's description", [&]() -> Result<copy::OldImage> {
    const size_t size = message.at("size");
    if (files.size() != 2 || size > kMaxDescriptionSize) return fail("an image's description is malformed");
    Bytes bytes(size);
    CCR_TRY(read_at(files[1].get(), bytes, 0));
    Reader reader(bytes);
    const auto spec = Json::parse(as_text(reader.sized())).get<protocol::Spec>();
    auto image = CCR_TRY(services.memory.adopt_image(std::move(files[0]), spec));
    image::Lineage lineage = CCR_TRY(image::Lineage::decode(reader.rest(), image->block_count()));
    return copy::OldImage{spec, std::move(image), std::move(lineage)};
  });
}

Result<Json> expect(net::LocalSocket& socket, Duration limit, std::vector<Fd>* files = nullptr) {
  Json message = CCR_TRY(socket.receive(Clock::now() + limit, files));
  if (message["error"].is_string()) return fail("{}", message["error"].get<std::string>());
  return message;
}

Result<> send_images(net::LocalSocket& successor, const std::vector<copy::OldImage>& images) {
  for (const copy::OldImage& old : images) {
    const Fd description = CCR_TRY(write_description(old));
    CCR_TRY(successor.send({{"step", "image"}, {"size", ::lseek(description.get(), 0, SEEK_END)}},
                           Clock::now() + kStepLimit, std::array{old.image->fd(), description.get()}));
  }
  return successor.send({{"step", "end"}}, Clock::now() + kStepLimit);
}

// A replica that is closed is filled again from its primary, which would choose between their states.
Result<> check_undisputed(const control::HostReport& host) {
  for (const control::CopyReport& copy : host.copies) {
    if (copy.record.dispute.open)
      return fail("`ccr verify` found that the copies of {} differ: choose first", copy.record.spec.name);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Handover>> Handover::offer(Services& services, Copies& copies, Requests& requests,
                                                  int lock_fd, std::function<void()> on_handed_over) {
  const std::string name = fmt::format("@ccr-host-{:016x}", random_id());
  Fd listener = CCR_TRY(net::listen_locally(name));
  CCR_TRY(write_at(lock_fd, as_bytes(name), 0));
  return construct<Handover>(services, copies, requests, std::move(listener), std::move(on_handed_over));
}

Handover::Handover(Services& services, Copies& copies, Requests& requests, Fd listener,
                   std::function<void()> on_handed_over)
    : services_(services),
      copies_(copies),
      requests_(requests),
      listener_(std::move(listener)),
      on_handed_over_(std::move(on_handed_over)),
      chore_(services.chores.add({kListenInterval, [this](const auto&) { answer(); },
                                  std::bind_front(&Handover::has_caller, this), Chores::Thread::kOwn})) {}

bool Handover::has_caller() const {
  pollfd waiting{listener_.get(), POLLIN, 0};
  return !services_.is_leaving && ::poll(&waiting, 1, 0) > 0;
}

void Handover::answer() {
  Fd socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) return;
  const Result<> served = serve(std::move(socket));
  if (served) return on_handed_over_();
  services_.is_leaving = false;
  spdlog::warn("a new process has not taken over, so this one goes on: {}", served.error().message);
}

// The new process touches no image before it has the data folder, so until the receipt this one may go on.
Result<> Handover::serve(Fd socket) {
  net::LocalSocket successor(std::move(socket));
  std::vector<copy::OldImage> images;
  const auto hand_over = [&]() -> Result<> {
    CCR_TRY(successor.check_same_user());
    if (CCR_TRY(expect(successor, kStepLimit))["version"] != kVersion)
      return fail("its version is not known");
    CCR_TRY(check_followers());
    services_.is_leaving = true;
    CCR_TRY(give_up_primaries());
    CCR_TRY(check_undisputed(requests_.survey()));
    close_copies();
    images = services_.old_images.take_all();
    CCR_TRY(send_images(successor, images));
    CCR_TRY(expect(successor, kStepLimit));
    return successor.send({{"step", "farewell"}}, Clock::now() + kStepLimit);
  };
  Result<> outcome = hand_over();
  if (outcome) {
    std::ignore = expect(successor, kStepLimit);  // it hangs up once systemd has heard of it
    spdlog::info("a new process has taken over, with {} images", images.size());
    return outcome;
  }
  std::ignore = successor.send({{"error", outcome.error().message}}, Clock::now());
  for (copy::OldImage& old : images) services_.old_images.add(std::move(old), Clock::now());
  return outcome;
}

// An old image is only a fill's beginning, so a copy that no primary could fill again must stay (R11). A
// spare of a protected workload goes by itself within the wait.
Result<> Handover::check_followers() {
  const auto is_alone = [](const CopyRef& reference) {
    return reference.call([](Copy& copy) -> Result<bool> {
      const protocol::Replica* replica = copy.node() != nullptr ? copy.node()->replica() : nullptr;
      return copy.image() && replica != nullptr && replica->is_complete() &&
             !replica->is_following(Clock::now());
    }) == true;
  };
  std::this_thread::sleep_for(protocol::kTakeOverAfter);  // so a follower has heard its primary since
  for (const Time limit = Clock::now() + kStepLimit;; std::this_thread::sleep_for(kRetryAfter)) {
    const std::vector<CopyRef> all = copies_.list();
    const auto alone = std::ranges::find_if(all, is_alone);
    if (alone == all.end()) return {};
    if (Clock::now() >= limit)
      return fail("its copy of {0} follows no primary, and may be the last; see `ccr status {0}`",
                  alone->spec().name);
  }
}

// To each workload's other copy in memory, which is the primary by the time that a standby is sought.
Result<> Handover::announce_return() {
  std::vector<std::jthread> callers;
  for (const control::CopyReport& report : requests_.survey().copies) {
    if (report.member.role == protocol::Role::kWitness || !report.record.names(report.member.id)) continue;
    const protocol::Member* other = report.primary ? report.record.any_standby() : &report.record.primary;
    if (other == nullptr || other->id == 0) continue;
    const Json hello{{"purpose", copy::kReturningPurpose}, {"member", report.member}};
    callers.push_back(CCR_TRY(
        start_thread([this, to = *other, hello] { std::ignore = copy::dial_copy(services_, to, hello); })));
  }
  return {};
}

Result<> Handover::give_up_primaries() {
  const auto primaries = [this] {
    std::vector<control::CopyReport> found = requests_.survey().copies;
    std::erase_if(found, [](const control::CopyReport& report) { return !report.primary; });
    return found;
  };
  CCR_TRY(announce_return());
  for (const control::CopyReport& report : primaries()) {
    if (const Result<> asked = requests_.hand_primary_on(report.record.spec.id); !asked)
      return fail("it is the primary of {}, and {}", report.record.spec.name, asked.error().message);
  }
  for (const Time limit = Clock::now() + kStepLimit;; std::this_thread::sleep_for(2ms)) {
    const std::vector<control::CopyReport> left = primaries();
    if (left.empty()) return {};
    if (Clock::now() >= limit) return fail("it is still the primary of {}", left.front().record.spec.name);
  }
}

// One that has just become a primary stays, and ends with this process as it would without a handover.
void Handover::close_copies() {
  std::vector<std::pair<CopyRef, copy::OldImage>> closed;
  for (const CopyRef& reference : copies_.list()) {
    Result<copy::OldImage> old = reference.call([](Copy& copy) -> Result<copy::OldImage> {
      if (!copy.image() || copy.node() == nullptr || copy.node()->replica() == nullptr)
        return fail("it stays");
      return copy.close_for_image("a new process takes its image");
    });
    if (old && old->image) closed.emplace_back(reference, std::move(*old));
  }
  for (auto& [reference, old] : closed) {
    await_closed(copies_, reference, *old.image);
    services_.old_images.add(std::move(old), Clock::now());
  }
}

Result<> take_over(Services& services) {
  const Options& options = services.options;
  const Result<control::HostReport> running =
      control::Client(services.security, services.address().text()).report();
  if (!running)
    return fail("it does not answer at {}: {}", services.address().text(), running.error().message);
  if (running->host.name != options.name)
    return fail("host {} is at {}", running->host.name, services.address().text());
  CCR_TRY(services.directory.hosts(options.rack));  // no primary could place a standby without etcd

  const Bytes name = read_file(options.data / "lock", kKiB).value_or(Bytes());
  Result<net::LocalSocket> old = net::LocalSocket::connect(std::string(as_text(name)));
  if (name.empty() || !old)
    return fail("it does not run on {} on this machine, or is older than 0.5.0", options.data.string());
  CCR_TRY(old->check_same_user());
  CCR_TRY(old->send({{"step", "request"}, {"version", kVersion}}, Clock::now() + kStepLimit));
  while (true) {
    std::vector<Fd> files;
    Json message = CCR_TRY(expect(*old, kSuccessorsPatience, &files));
    if (message["step"] != "image") break;
    services.old_images.add(CCR_TRY(read_old_image(services, message, std::move(files))), Clock::now());
  }
  CCR_TRY(old->send({{"step", "receipt"}}, Clock::now() + kStepLimit));
  CCR_TRY(expect(*old, kStepLimit));
  const Result<> told = net::notify_service_manager(fmt::format("MAINPID={}", ::getpid()));
  if (!told) spdlog::warn("{}", told.error().message);
  return {};
}

}  // namespace ccr::host
