#include "host/incumbent.h"

#include "base/units.h"
#include "copy/whole_pages.h"
#include "image/threads.h"

namespace ccr::host {
namespace {

using protocol::Succession;

constexpr Duration kHealthInterval = 20ms;
constexpr Duration kSwapLimit = 5s;
constexpr Duration kRehearsalPause = 3s;
constexpr size_t kPagesPerEntry = 96;  // within codec::kMaxRawDeltaSize
constexpr size_t kEntriesAtOnce = 128;

}  // namespace

Result<CopyRef> Incumbent::find(Services& services, Copies& copies, protocol::WorkloadId workload) {
  for (const CopyRef& reference : copies.list(workload)) {
    const auto is_named = [&](Copy& copy) -> Result<bool> {
      return copy.node() != nullptr && copy.node()->record().primary.id == reference.member().id;
    };
    if (reference.call(is_named) == true) return reference;
  }
  return fail("host {} holds no copy that it could go on from; `ccr recover` makes one",
              services.options.name);
}

Incumbent::~Incumbent() {
  if (has_begun_) copy_.post([](Copy& copy) { copy.node()->end_succession(); });
}

void Incumbent::set_stage(std::string stage, std::function<std::string()> detail) {
  const std::string_view command = request_.ending_signal != 0     ? "signal"
                                   : request_.program_hash.empty() ? "resize"
                                                                   : "upgrade";
  stage_ = fmt::format("`ccr {}{}` is {}", command, request_.check ? " --check" : "", stage);
  detail_ = std::move(detail);
  next_health_check_ = {};
}

Result<> Incumbent::may_go_on() {
  const Time now = Clock::now();
  if (now >= deadline_)
    return fail("it took longer than --timeout {}", format_duration(Duration(request_.timeout_ns)));
  if (now >= rehearsal_deadline_)
    return fail("ccr_on_save_roots had not ended after {}, and a rehearsal pauses clients no longer",
                format_duration(kRehearsalPause));
  if (caller_gone_() || services_.workers.stop_token().stop_requested()) return fail("interrupted");
  if (now < next_health_check_) return {};
  next_health_check_ = now + kHealthInterval;
  const std::string stage = detail_ ? fmt::format("{}: {}", stage_, detail_()) : stage_;
  return with_succession([&](Succession& succession) -> Result<> {
    succession.set_stage(stage);
    if (succession.failure().empty()) return {};
    return fail("{}", succession.failure());
  });
}

Result<> Incumbent::wait_until(const std::function<Result<bool>()>& is_done) {
  while (!CCR_TRY(is_done())) {
    CCR_TRY(may_go_on());
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

void Incumbent::begin_pause() {
  paused_at_ = Clock::now();
  start_timeout();
}

void Incumbent::start_timeout() { deadline_ = Clock::now() + Duration(request_.timeout_ns); }

// The guest is told to pause before the first of these epochs is taken, so it has by the second's end.
Result<protocol::Checkpoint> Incumbent::freeze() {
  CCR_TRY(with_succession([&](Succession& succession) -> Result<> {
    succession.set_stage(stage_);
    succession.freeze();
    return {};
  }));
  for (int epoch = 0; epoch < 2; ++epoch) {
    auto ended = std::make_shared<std::promise<Result<protocol::Index>>>();
    const auto future = ended->get_future();
    CCR_TRY(copy_.call([&](Copy& copy) -> Result<> {
      if (copy.driver() != nullptr) copy.driver()->await_epoch(ended);
      return {};
    }));
    ended.reset();
    CCR_TRY(wait_for(future));
  }
  return copy_.call([&](Copy& copy) -> Result<protocol::Checkpoint> {
    if (copy.primary() != nullptr && copy.driver() == nullptr) return fail("its guest is not running yet");
    // Its last entries may have reached no witness.
    if (copy.primary() != nullptr) services_.on_witness_fill(copy.node()->record(), copy.primary()->log());
    if (protocol::Replica* halted = copy.node()->replica(); halted != nullptr && halted->holding())
      services_.on_witness_fill(copy.node()->record(), halted->holding()->log);
    return copy.node()->frozen_checkpoint();
  });
}

void Incumbent::limit_rehearsal() { rehearsal_deadline_ = Clock::now() + kRehearsalPause; }

Result<> Incumbent::thaw() {
  deadline_ = rehearsal_deadline_ = Time::max();
  return with_succession([](Succession& succession) -> Result<> {
    succession.thaw();
    return {};
  });
}

Result<> Incumbent::send(ByteView pages, ByteView streams) {
  const auto append = [&](Succession& succession) -> Result<bool> {
    if (!succession.has_room()) return false;
    succession.append(pages, streams);
    return true;
  };
  CCR_TRY(may_go_on());
  return wait_until([&] { return with_succession(append); });
}

Result<> Incumbent::send_pages(const image::Image& image, std::span<const PageNumber> pages) {
  while (!pages.empty()) {
    const std::span some = pages.first(std::min(pages.size(), kPagesPerEntry * kEntriesAtOnce));
    pages = pages.subspan(some.size());
    std::vector<Bytes> encoded((some.size() + kPagesPerEntry - 1) / kPagesPerEntry);
    std::atomic<size_t> unclaimed = 0;
    const auto encode_next = [&]() -> Result<bool> {
      const size_t entry = unclaimed++;
      if (entry >= encoded.size()) return false;
      const std::span rest = some.subspan(entry * kPagesPerEntry);
      encoded[entry] = CCR_TRY(copy::encode_whole_pages(
          image, rest.first(std::min(rest.size(), kPagesPerEntry)), codec::Effort::kThorough));
      return true;
    };
    CCR_TRY(image::repeat_in_parallel(image::Priority::kNormal, encode_next,
                                      std::min(encoded.size(), image::worker_count())));
    for (const Bytes& entry : encoded) CCR_TRY(send(entry, {}));
  }
  return {};
}

Result<> Incumbent::send_output(const protocol::Streams& before, const protocol::Streams& after) {
  for (const auto& [gateway, stream] : after.live()) {
    for (uint64_t offset = before.live().at(gateway).output.end(); offset < stream.output.end();) {
      const Blob piece = stream.output.piece_at(offset);
      offset += piece.size();
      CCR_TRY(send({}, protocol::Streams::encode(
                           {{gateway, stream.slot, stream.consumed, stream.output.begin(), false, piece}})));
    }
  }
  return {};
}

Result<protocol::Position> Incumbent::last_sent() const {
  return with_succession(
      [](const Succession& succession) -> Result<protocol::Position> { return succession.last(); });
}

Result<> Incumbent::await_swap() {
  for (const Time limit = Clock::now() + kSwapLimit;; std::this_thread::sleep_for(kPollInterval)) {
    const bool is_late = Clock::now() >= std::min(limit, deadline_);
    const auto has_won = [&](Succession& succession) -> Result<bool> {
      if (is_late) succession.give_up("the new copies or etcd did not answer in time");
      if (succession.has_won() || succession.failure().empty()) return succession.has_won();
      if (!succession.is_undecided()) return fail("{}", succession.failure());
      if (Clock::now() < limit) return false;
      return fail("etcd has not answered the swap, or too few notaries have, and clients wait for that");
    };
    if (CCR_TRY(with_succession(has_won))) return {};
  }
}

}  // namespace ccr::host
