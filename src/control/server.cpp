#include "control/server.h"

#include <map>
#include <mutex>

#include "base/hash.h"
#include "base/json.h"
#include "base/peer_errors.h"
#include "base/stop.h"
#include "base/thread.h"
#include "control/client.h"
#include "net/blocking_link.h"

namespace ccr::control {
namespace {

constexpr Duration kPulseInterval = 100ms;

template <typename T>
Result<Json> as_json(const Result<T>& result) {
  if (!result) return tl::unexpected(result.error());
  if constexpr (std::is_void_v<T>) {
    return Json();
  } else {
    return Json(*result);
  }
}

// Borrows the link while a handler runs. Its frames show the caller that this host lives, and a send fails
// soon after the caller has hung up.
class Pulse {
 public:
  explicit Pulse(net::BlockingLink& link)
      : thread_(start_thread([this, &link](const std::stop_token& stop) {
          while (!caller_gone_ && sleep_unless_stopped(kPulseInterval, stop)) {
            caller_gone_ = !link.send_json({{"working", true}});
          }
        })) {}

  Result<> started() const {
    return thread_.map([](const std::jthread&) {});
  }
  bool caller_gone() const { return caller_gone_; }

 private:
  std::atomic<bool> caller_gone_ = false;
  Result<std::jthread> thread_;
};

// One of many who bring a host the same program sends it. The others then find it there.
std::shared_ptr<std::timed_mutex> turn_to_send(const Handler& handler, const std::string& hash) {
  static auto* const mutex = new std::mutex;  // a request may go on while the process exits
  static auto* const turns =
      new std::map<std::pair<const Handler*, std::string>, std::weak_ptr<std::timed_mutex>>;
  const std::lock_guard lock(*mutex);
  std::erase_if(*turns, [](const auto& one) { return one.second.expired(); });
  std::weak_ptr<std::timed_mutex>& known = (*turns)[{&handler, hash}];
  std::shared_ptr<std::timed_mutex> turn = known.lock();
  if (!turn) known = turn = std::make_shared<std::timed_mutex>();
  return turn;
}

// A bundle of files is kept like a program that no workload runs.
Result<> fetch_program(net::BlockingLink& link, Handler& handler, const std::string& hash,
                       bool is_files = false) {
  if (!is_sha256_hex(hash)) return fail("the program's hash is malformed");
  if (handler.has_program(hash)) return {};
  const std::shared_ptr<std::timed_mutex> turn = turn_to_send(handler, hash);
  std::unique_lock lock(*turn, std::try_to_lock);
  if (!lock) {
    while (!lock.try_lock_until(std::chrono::system_clock::now() + kPulseInterval))
      CCR_TRY(link.send_json({{"working", true}}));
    if (handler.has_program(hash)) return {};
  }
  CCR_TRY(link.send_json({{"send_program", true}, {"files", is_files}}));
  const Bytes program = CCR_TRY(link.receive_large(kMaxProgramSize));
  if (sha256_hex(program) != hash) return fail("the program does not match its hash");
  const Pulse pulse(link);
  CCR_TRY(pulse.started());
  return handler.store_program(hash, program);
}

Result<> give_program(net::BlockingLink& link, Handler& handler, const std::string& hash) {
  if (!is_sha256_hex(hash)) return fail("the program's hash is malformed");
  const Blob program = CCR_TRY(handler.program(hash));
  CCR_TRY(link.send_json({{"take_program", true}}));
  return link.send_large(program.view());
}

Result<> give_guest_file(net::BlockingLink& link, Handler& handler, protocol::WorkloadId workload,
                         const std::string& path) {
  std::optional<Pulse> pulse(link);
  CCR_TRY(pulse->started());
  const Bytes contents = CCR_TRY(handler.guest_file(workload, path));
  pulse.reset();
  CCR_TRY(link.send_json({{"take_program", true}}));
  return link.send_large(contents);
}

// To a guest it is a kind of path.
Result<> pass_file_request(net::BlockingLink& link, Handler& handler, protocol::WorkloadId workload) {
  CCR_TRY(link.send_json({{"send_program", true}}));
  const Bytes request = CCR_TRY(link.receive_large(kMaxEventData));
  return give_guest_file(link, handler, workload, std::string(as_text(request)));
}

Result<> admit(net::BlockingLink& link, Handler& handler, const Admission& admission) {
  const bool is_repair = admission.source || admission.member.role != protocol::Role::kPrimary;
  if (is_repair) CCR_TRY(handler.check_disk());
  CCR_TRY(fetch_program(link, handler, admission.spec.program_hash));
  if (!admission.files_hash.empty()) CCR_TRY(fetch_program(link, handler, admission.files_hash, true));
  const Pulse pulse(link);
  CCR_TRY(pulse.started());
  return handler.admit(admission, [&] { return pulse.caller_gone(); });
}

Result<UpgradeReport> upgrade(net::BlockingLink& link, Handler& handler, const Upgrade& request) {
  if (!request.program_hash.empty())
    CCR_TRY(fetch_program(link, handler, request.program_hash).map_error(as_not_begun));
  if (!request.files_hash.empty())
    CCR_TRY(fetch_program(link, handler, request.files_hash, true).map_error(as_not_begun));
  const Pulse pulse(link);
  CCR_TRY(pulse.started());
  return handler.upgrade(request, [&] { return pulse.caller_gone(); });
}

// The text comes as a program does, since JSON would change bytes that are not UTF-8.
Result<> keep_log(net::BlockingLink& link, Handler& handler, protocol::WorkloadId workload,
                  const Json& request) {
  const uint64_t end = request.at("next_offset");
  CCR_TRY(link.send_json({{"send_program", true}}));
  const Bytes text = CCR_TRY(link.receive_large(std::min<uint64_t>(end, kMiB)));
  return handler.keep_log(workload, {std::string(as_text(text)), end,
                                     request.value("seconds", Json()).get<decltype(LogText::seconds)>()});
}

Result<Json> dispatch(net::BlockingLink& link, Handler& handler, const Json& request) {
  const std::string name = request.at("request");
  const auto workload = [&] { return request.at("workload").get<protocol::WorkloadId>(); };
  if (name == "admit" || name == "admit with files")  // as 0.4.0 may call it
    return as_json(admit(link, handler, request.at("admission")));
  if (name == "upgrade") return as_json(upgrade(link, handler, request.at("upgrade")));
  if (name == "keep_log") return as_json(keep_log(link, handler, workload(), request));
  if (name == "program") return as_json(give_program(link, handler, request.at("hash")));
  if (name == "guest_file") return as_json(give_guest_file(link, handler, workload(), request.at("path")));
  if (name == "file_request") return as_json(pass_file_request(link, handler, workload()));
  if (name == "report") {  // it is never worth waiting long for
    return as_json(handler.report(request.at("workload").get<std::optional<protocol::WorkloadId>>()));
  }
  const Pulse pulse(link);
  CCR_TRY(pulse.started());
  if (name == "refresh") return as_json(handler.refresh(workload()));
  if (name == "logs") return as_json(handler.logs(workload(), request.at("offset")));
  if (name == "salvage") return as_json(handler.salvage(request.at("copy"), request.at("keep")));
  if (name == "fence") return as_json(handler.fence(request.at("copy"), request.at("term")));
  if (name == "has_lost") return as_json(handler.has_lost(request.at("witness")));
  if (name == "withdraw") return as_json(handler.withdraw(workload()));
  if (name == "switchover")
    return as_json(handler.switchover(workload(), request.value("may_settle_dispute", true)));
  if (name == "replace")
    return as_json(handler.replace(workload(), request.at("role"), request.at("target"),
                                   request.value("leaving", protocol::CopyId{0})));
  if (name == "evict") return as_json(handler.evict(workload(), request.at("standby"), request.at("reason")));
  if (name == "verify")
    return as_json(handler.verify(workload(), request.value("in_doubt", protocol::CopyId{0})));
  if (name == "signal")
    return as_json(handler.signal(workload(), request.at("number"), request.value("is_forced", false)));
  if (name == "faults") return as_json(handler.faults(workload()));
  if (name == "digest") return as_json(handler.digest(request.at("copy"), request.at("index")));
  return fail("{} '{}'", wording::kUnknownRequest, name);
}

}  // namespace

void serve(net::BlockingLink& link, Handler& handler) {
  while (const Result<Json> request = link.receive_json()) {
    const Result<Json> result =
        reading_json("the request", [&] { return dispatch(link, handler, *request); });
    const Json answer = result ? Json{{"result", *result}}
                               : Json{{"error", result.error().message},
                                      {"busy", result.error().code == EBUSY},
                                      {"not_begun", result.error().code == kNotBegun},
                                      {"short", is_shortage(result.error())}};
    if (!link.send_json(answer)) return;
  }
}

}  // namespace ccr::control
