#include "control/messages.h"

#include <array>

#include "base/json.h"

namespace ccr::control {

namespace {
constexpr std::array<std::string_view, 4> kStateNames{"down", "holding", "unprotected", "protected"};
}

std::string_view name_of(State state) { return kStateNames.at(static_cast<size_t>(state)); }

void to_json(Json& json, State state) { json = name_of(state); }

// A state that this version does not know is no evidence of protection.
void from_json(const Json& json, State& state) {
  const auto* const found = std::ranges::find(kStateNames, json.get<std::string>());
  state = found == kStateNames.end() ? State::kDown : static_cast<State>(found - kStateNames.begin());
}

CCR_JSON_FIELDS(Admission, spec, member, source, exposed)
CCR_JSON_FIELDS(ResyncReport, role, host, done_bytes, total_bytes, seconds_left)
CCR_JSON_FIELDS(Failover, unix_time, cause)
CCR_JSON_FIELDS(PrimaryReport, state, reason, in_sync, standby, witness, dirty_bytes, wire_bytes,
                witness_bytes, encoding_us, dirty_bytes_per_second, wire_bytes_per_second, epochs_per_second,
                hold_p99_us, guest_pause_p99_us, throttled, resync, gateways, loop_stalls, last_failover)
CCR_JSON_FIELDS(CopyReport, member, record, term, index, epoch, complete, progress, primary, problem)
CCR_JSON_FIELDS(StuckCopy, id, workload)
CCR_JSON_FIELDS(HostReport, host, copies, stuck)
CCR_JSON_FIELDS(CopyDigest, host, role, digest, error)
CCR_JSON_FIELDS(Verification, epoch, copies)
CCR_JSON_FIELDS(LogText, text, next_offset)

}  // namespace ccr::control
