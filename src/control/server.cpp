#include "control/server.h"

#include "base/hash.h"
#include "base/json.h"
#include "control/client.h"
#include "net/blocking_link.h"

namespace ccr::control {
namespace {

template <typename T>
Result<Json> as_json(const Result<T>& result) {
  if (!result) return tl::unexpected(result.error());
  if constexpr (std::is_void_v<T>) {
    return Json();
  } else {
    return Json(*result);
  }
}

bool is_hash(const std::string& text) {
  return text.size() == 64 && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

Result<> fetch_program(net::BlockingLink& link, Handler& handler, const std::string& hash) {
  if (!is_hash(hash)) return fail("the program's hash is malformed");
  if (handler.has_program(hash)) return {};
  CCR_TRY(link.send_json({{"send_program", true}}));
  const Bytes program = CCR_TRY(link.receive_large(kMaxProgramSize));
  if (sha256_hex(program) != hash) return fail("the program does not match its hash");
  return handler.store_program(hash, program);
}

Result<> admit(net::BlockingLink& link, Handler& handler, const Admission& admission) {
  CCR_TRY(fetch_program(link, handler, admission.spec.program_hash));
  // A send fails once the caller has closed its end, or at worst the one after that does.
  Time next_probe{};
  bool gone = false;
  return handler.admit(admission, [&] {
    if (gone || Clock::now() < next_probe) return gone;
    next_probe = Clock::now() + 50ms;
    gone = !link.send_json({{"working", true}});
    return gone;
  });
}

Result<Json> dispatch(net::BlockingLink& link, Handler& handler, const Json& request) {
  const std::string name = request.at("request");
  const auto workload = [&] { return request.at("workload").get<protocol::WorkloadId>(); };
  if (name == "admit") return as_json(admit(link, handler, request.at("admission")));
  if (name == "report") {
    return as_json(handler.report(request.at("workload").get<std::optional<protocol::WorkloadId>>()));
  }
  if (name == "refresh") return as_json(handler.refresh(workload()));
  if (name == "logs") return as_json(handler.logs(workload(), request.at("offset")));
  if (name == "switchover") return as_json(handler.switchover(workload()));
  if (name == "replace") return as_json(handler.replace(workload(), request.at("role"), request.at("target")));
  if (name == "verify") return as_json(handler.verify(workload()));
  if (name == "digest") {
    const DigestStep step = request.at("step") == "arm" ? DigestStep::kArm : DigestStep::kCollect;
    return as_json(handler.digest(request.at("copy"), step, request.at("index")));
  }
  return fail("this host does not know the request '{}'", name);
}

}  // namespace

void serve(net::BlockingLink& link, Handler& handler) {
  while (const Result<Json> request = link.receive_json()) {
    const Result<Json> result = reading_json("the request", [&] { return dispatch(link, handler, *request); });
    if (!link.send_json(result ? Json{{"result", *result}} : Json{{"error", result.error().message}})) return;
  }
}

}  // namespace ccr::control
