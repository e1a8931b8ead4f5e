#include "control/server.h"

#include "base/hash.h"
#include "base/json.h"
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

bool is_hash(const std::string& text) {
  return text.size() == 64 && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

Result<> fetch_program(net::BlockingLink& link, Handler& handler, const std::string& hash) {
  if (!is_hash(hash)) return fail("the program's hash is malformed");
  if (handler.has_program(hash)) return {};
  CCR_TRY(link.send_json({{"send_program", true}}));
  const Bytes program = CCR_TRY(link.receive_large(kMaxProgramSize));
  if (sha256_hex(program) != hash) return fail("the program does not match its hash");
  const Pulse pulse(link);
  CCR_TRY(pulse.started());
  return handler.store_program(hash, program);
}

Result<> admit(net::BlockingLink& link, Handler& handler, const Admission& admission) {
  CCR_TRY(fetch_program(link, handler, admission.spec.program_hash));
  const Pulse pulse(link);
  CCR_TRY(pulse.started());
  return handler.admit(admission, [&] { return pulse.caller_gone(); });
}

Result<Json> dispatch(net::BlockingLink& link, Handler& handler, const Json& request) {
  const std::string name = request.at("request");
  const auto workload = [&] { return request.at("workload").get<protocol::WorkloadId>(); };
  if (name == "admit") return as_json(admit(link, handler, request.at("admission")));
  const Pulse pulse(link);
  CCR_TRY(pulse.started());
  if (name == "report") {
    return as_json(handler.report(request.at("workload").get<std::optional<protocol::WorkloadId>>()));
  }
  if (name == "refresh") return as_json(handler.refresh(workload()));
  if (name == "logs") return as_json(handler.logs(workload(), request.at("offset")));
  if (name == "switchover") return as_json(handler.switchover(workload()));
  if (name == "replace")
    return as_json(handler.replace(workload(), request.at("role"), request.at("target")));
  if (name == "verify") return as_json(handler.verify(workload()));
  if (name == "digest") return as_json(handler.digest(request.at("copy"), request.at("index")));
  return fail("this host does not know the request '{}'", name);
}

}  // namespace

void serve(net::BlockingLink& link, Handler& handler) {
  while (const Result<Json> request = link.receive_json()) {
    const Result<Json> result =
        reading_json("the request", [&] { return dispatch(link, handler, *request); });
    const Json answer = result
                            ? Json{{"result", *result}}
                            : Json{{"error", result.error().message}, {"busy", result.error().code == EBUSY}};
    if (!link.send_json(answer)) return;
  }
}

}  // namespace ccr::control
