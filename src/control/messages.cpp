#include "control/messages.h"

#include <array>

#include "base/json.h"
#include "control/extension.h"

namespace ccr::protocol {
CCR_JSON_FIELDS(OldNote, workload, author, generation, term, progress)
}
namespace ccr::protocol::recovery {
CCR_JSON_FIELDS(Extension, witness, stretches, least, dry_run, released)
}

namespace ccr::control {

namespace {
constexpr std::array<std::string_view, 4> kStateNames{"down", "holding", "unprotected", "protected"};
constexpr std::array<std::string_view, kStages.size()> kStageNames{"gateway",  "network",  "guest",
                                                                   "replicas", "failover", "upgrade"};
}  // namespace

std::string_view name_of(State state) { return kStateNames.at(static_cast<size_t>(state)); }
std::string_view name_of(Stage stage) { return kStageNames.at(static_cast<size_t>(stage)); }

std::string UnusableCopy::describe() const {
  return problem.find(path) == std::string::npos ? path + ": " + problem : problem;
}

void to_json(Json& json, State state) { json = name_of(state); }

// A state that this version does not know is no evidence of protection.
void from_json(const Json& json, State& state) {
  const auto* const found = std::ranges::find(kStateNames, json.get<std::string>());
  state = found == kStateNames.end() ? State::kDown : static_cast<State>(found - kStateNames.begin());
}

CCR_JSON_FIELDS(Admission, spec, member, source, exposed, files_hash, source_progress, evicts, archive)
CCR_JSON_FIELDS(ResyncReport, role, host, done_bytes, total_bytes, seconds_left)
CCR_JSON_FIELDS(LagReport, role, host, lacking_bytes, age_us, reason)
CCR_JSON_FIELDS(ArchiveReport, url, lag_us, max_lag_us, problem, has_last_upgrade, lacks)
CCR_JSON_FIELDS(Failover, unix_time, cause)
CCR_JSON_FIELDS(Quantiles, p50_us, p99_us)
CCR_JSON_FIELDS(LongWait, stage, longest_us, cause)
CCR_JSON_FIELDS(AckReport, role, host, time, bytes, last_bytes)
CCR_JSON_FIELDS(WaitReport, reply, guest, replicas, network_p50_us, unread_us, oldest_us, long_waits,
                long_wait_counts, acks)
CCR_JSON_FIELDS(ClientsReport, connections, held_bytes, unsent_bytes, accepted, refused, challenged, dropped,
                rollbacks)
CCR_JSON_FIELDS(PrimaryReport, clients, state, reason, in_sync, standby, witness, dirty_bytes, wire_bytes,
                witness_bytes, encoding_us, faults, faults_per_second, dirty_bytes_per_second,
                wire_bytes_per_second, epochs_per_second, hold_p99_us, guest_pause_p99_us, throttled, resync,
                upgrade, gateways, loop_stalls, last_failover, waits, guest_busy_share, longest_callback_us,
                heap_used_bytes, failed_allocations, files_used_bytes, files_capacity_bytes, unprotected_us,
                holding_us, ended, lags, lag_count, archives, guest_core_wait_share)
CCR_JSON_FIELDS(CopyReport, member, record, term, index, epoch, complete, progress, primary, problem, follows,
                spec, complete_at, crashed_lately, awaited, whole)
CCR_JSON_FIELDS(StuckCopy, id, workload)
CCR_JSON_FIELDS(UnusableCopy, id, host, path, problem, record)
CCR_JSON_FIELDS(Cores, idle, stolen_share)
CCR_JSON_FIELDS(HostReport, host, copies, stuck, unusable, stopgaps, last_records, old_notes, cores,
                is_reading_stopgaps, unreadable_stopgaps, stopgap_files, can_fence, doubts_restarts,
                disk_shortfall)
CCR_JSON_FIELDS(CopyDigest, host, role, digest, error)
CCR_JSON_FIELDS(Verification, epoch, copies)
CCR_JSON_FIELDS(LogText, text, next_offset, seconds)

}  // namespace ccr::control

namespace ccr::channel {
CCR_JSON_FIELDS(FaultSample, total, instructions)
}
