#include "control/client.h"

#include "base/hash.h"
#include "base/json.h"
#include "base/peer_errors.h"
#include "base/units.h"
#include "control/server.h"
#include "net/blocking_link.h"

namespace ccr::control {
namespace {

constexpr Duration kDialLimit = 1s;
constexpr Duration kSilenceLimit = 3s;  // a host that is working on a request keeps saying so
constexpr Duration kShortRequestLimit = 10s;
constexpr Duration kLongRequestLimit = 30min;  // starting or hashing a large guest

tl::unexpected<Error> unreachable(const Error& cause) {
  return tl::unexpected(Error{cause.message, cause.code == EKEYREJECTED ? EKEYREJECTED : EHOSTUNREACH});
}

int code_in(const Json& refusal) {
  if (refusal.value("not_begun", false)) return kNotBegun;
  if (refusal.value("busy", false)) return EBUSY;
  return refusal.value("short", false) ? EAGAIN : 0;
}

// Returns the frame that ends the request.
Result<Json> exchange(net::BlockingLink& link, const Json& request, ByteView program, Bytes* received,
                      ByteView files, Duration timeout) {
  CCR_TRY(link.send_json(request));
  for (Time deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    Json frame = CCR_TRY(link.receive_json());
    if (frame.contains("result") || frame.contains("error")) return frame;
    if (frame.contains("take_program") && received != nullptr)
      *received = CCR_TRY(link.receive_large(kMaxProgramSize));
    if (!frame.contains("send_program")) continue;
    CCR_TRY(link.send_large(frame.value("files", false) ? files : program));
    deadline = Clock::now() + timeout;
  }
  return fail("no answer within {}", format_duration(timeout));
}

}  // namespace

Client::Client(const net::Security& security, std::string address, std::stop_token stop)
    : security_(security), address_(std::move(address)), stop_(std::move(stop)) {}

template <typename T>
Result<T> Client::ask(const Json& request, Duration timeout, ByteView program, Bytes* received,
                      ByteView files) const {
  const net::Address address = CCR_TRY(net::Address::parse(address_));
  auto link =
      net::BlockingLink::dial(security_, address, {{"purpose", kPurpose}}, std::min(timeout, kDialLimit));
  if (!link) return unreachable(link.error());
  link->set_timeout(std::min(timeout, kSilenceLimit));
  const std::stop_callback hang_up(stop_, link->canceller());
  const Result<Json> answer = exchange(*link, request, program, received, files, timeout);
  if (!answer) return unreachable(answer.error());
  return reading_json("the answer from " + address_, [&]() -> Result<T> {
    if (answer->contains("error"))
      return tl::unexpected(error_from_peer(answer->at("error").get<std::string>(), code_in(*answer)));
    if constexpr (std::is_void_v<T>) {
      return {};
    } else {
      return answer->at("result").get<T>();
    }
  });
}

Result<> Client::admit(const Admission& admission, ByteView program, ByteView files) const {
  // A restore loads its state later. One that is admitted after the limit still goes ahead, if it is needed.
  const bool loads_state = admission.member.role == protocol::Role::kPrimary && !admission.source;
  return ask<void>({{"request", "admit"}, {"admission", admission}},
                   loads_state ? kLongRequestLimit : kShortRequestLimit, program, nullptr, files);
}

Result<UpgradeReport> Client::upgrade(const Upgrade& upgrade, ByteView program, ByteView files) const {
  return ask<UpgradeReport>({{"request", "upgrade"}, {"upgrade", upgrade}},
                            kLongRequestLimit + Duration(upgrade.timeout_ns), program, nullptr, files);
}

Result<HostReport> Client::report(std::optional<protocol::WorkloadId> only, Duration timeout) const {
  return ask<HostReport>({{"request", "report"}, {"workload", only}}, timeout);
}

Result<Bytes> Client::program(const std::string& hash) const {
  Bytes program;
  CCR_TRY(ask<void>({{"request", "program"}, {"hash", hash}}, kLongRequestLimit, {}, &program));
  if (sha256_hex(program) != hash) return fail("the program from {} does not match its hash", address_);
  return program;
}

Result<CopyReport> Client::salvage(protocol::CopyId copy, bool keep) const {
  return ask<CopyReport>({{"request", "salvage"}, {"copy", copy}, {"keep", keep}}, kLongRequestLimit);
}

Result<bool> Client::has_lost(const protocol::Member& witness, Duration timeout) const {
  return ask<bool>({{"request", "has_lost"}, {"witness", witness}}, timeout);
}

Result<> Client::fence(protocol::CopyId copy, protocol::Term term) const {
  return ask<void>({{"request", "fence"}, {"copy", copy}, {"term", term}}, kShortRequestLimit);
}

Result<> Client::refresh(protocol::WorkloadId workload) const {
  return ask<void>({{"request", "refresh"}, {"workload", workload}}, kShortRequestLimit);
}

Result<LogText> Client::logs(protocol::WorkloadId workload, uint64_t offset) const {
  return ask<LogText>({{"request", "logs"}, {"workload", workload}, {"offset", offset}}, kShortRequestLimit);
}

Result<> Client::keep_log(protocol::WorkloadId workload, const LogText& log) const {
  return ask<void>({{"request", "keep_log"},
                    {"workload", workload},
                    {"next_offset", log.next_offset},
                    {"seconds", log.seconds}},
                   kShortRequestLimit, as_bytes(log.text));
}

Result<> Client::withdraw(protocol::WorkloadId workload) const {
  return ask<void>({{"request", "withdraw"}, {"workload", workload}}, 10s);
}

Result<> Client::switchover(protocol::WorkloadId workload, bool may_settle_dispute) const {
  return ask<void>(
      {{"request", "switchover"}, {"workload", workload}, {"may_settle_dispute", may_settle_dispute}}, 1min);
}

Result<> Client::replace(protocol::WorkloadId workload, protocol::Role role, const std::string& target,
                         protocol::CopyId leaving) const {
  return ask<void>({{"request", "replace"},
                    {"workload", workload},
                    {"role", role},
                    {"target", target},
                    {"leaving", leaving}},
                   1min);
}

Result<> Client::evict(protocol::WorkloadId workload, protocol::CopyId standby,
                       const std::string& reason) const {
  return ask<void>({{"request", "evict"}, {"workload", workload}, {"standby", standby}, {"reason", reason}},
                   2s);
}

Result<Verification> Client::verify(protocol::WorkloadId workload, protocol::CopyId in_doubt) const {
  return ask<Verification>({{"request", "verify"}, {"workload", workload}, {"in_doubt", in_doubt}},
                           kLongRequestLimit);
}

Result<channel::FaultSample> Client::faults(protocol::WorkloadId workload) const {
  return ask<channel::FaultSample>({{"request", "faults"}, {"workload", workload}}, kShortRequestLimit);
}

Result<> Client::signal(protocol::WorkloadId workload, uint32_t number, bool is_forced) const {
  return ask<void>(
      {{"request", "signal"}, {"workload", workload}, {"number", number}, {"is_forced", is_forced}}, 1min);
}

Result<Bytes> Client::guest_file(protocol::WorkloadId workload, const std::string& path) const {
  Bytes contents;
  CCR_TRY(ask<void>({{"request", "guest_file"}, {"workload", workload}, {"path", path}}, kLongRequestLimit,
                    {}, &contents));
  return contents;
}

Result<Bytes> Client::file_request(protocol::WorkloadId workload, ByteView request) const {
  Bytes answer;
  CCR_TRY(ask<void>({{"request", "file_request"}, {"workload", workload}}, 1min, request, &answer));
  return answer;
}

Result<uint64_t> Client::digest(protocol::CopyId copy, uint64_t index) const {
  return ask<uint64_t>({{"request", "digest"}, {"copy", copy}, {"index", index}}, kLongRequestLimit);
}

}  // namespace ccr::control
