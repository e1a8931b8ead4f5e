// What commands and hosts ask of a host, and what it answers. Plain values, sent as JSON.
#pragma once

#include <array>
#include <map>
#include "channel/fault_sample.h"

#include "directory/nodes.h"
#include "protocol/record/legacy.h"
#include "protocol/record/released.h"
#include "protocol/replication/status.h"
#include "protocol/replication/stretch.h"

namespace ccr::control {

// A standby or witness starts as an empty replica. A primary is restored from `source`, a witness; with no
// source it is a new workload, whose record the host creates once ccr_on_start has returned.
struct Admission {
  protocol::Spec spec;
  protocol::Member member;
  std::optional<protocol::Member> source;
  bool exposed =
      false;  // as in Need. Any other standby is refused with EBUSY while several are being filled.
  std::string files_hash;  // of the bundle that a new workload may read, or empty
  // Streams::progress of `source`, if that has been read back whole. Only then may a spare give way to a
  // restore.
  std::optional<uint64_t> source_progress;
  bool evicts = false;    // as in Need
  std::string archive{};  // that a new workload has taken over, for its first record
};

enum class State : uint8_t { kDown, kHolding, kUnprotected, kProtected };
std::string_view name_of(State state);

struct ResyncReport {
  protocol::Role role = protocol::Role::kStandby;
  std::string host;
  uint64_t done_bytes = 0;
  uint64_t total_bytes = 0;
  double seconds_left = 0;
};

struct LagReport {
  protocol::Role role = protocol::Role::kStandby;
  std::string host;
  uint64_t lacking_bytes = 0;  // of entries
  uint64_t age_us = 0;
  std::string reason;
};

struct ArchiveReport {
  static constexpr uint64_t kUnknownLag = uint64_t{1} << 52;  // past any --max-lag

  std::string url;
  uint64_t lag_us = 0;  // all that was released longer ago can be restored from it
  uint64_t max_lag_us = 0;
  std::string problem;
  bool has_last_upgrade = false;  // its log is known to reach past that
  std::string lacks{};            // the moments that it cannot restore, whatever its lag

  bool is_late() const { return lag_us > max_lag_us; }
};

struct Failover {
  double unix_time = 0;  // seconds
  std::string cause;
};

// What input can wait for.
enum class Stage : uint8_t { kGateway, kNetwork, kGuest, kReplicas, kFailover, kUpgrade };
inline constexpr std::array kStages{Stage::kGateway,  Stage::kNetwork,  Stage::kGuest,
                                    Stage::kReplicas, Stage::kFailover, Stage::kUpgrade};
std::string_view name_of(Stage stage);

struct Quantiles {
  uint64_t p50_us = 0;
  uint64_t p99_us = 0;
};

struct LongWait {
  std::string stage;
  uint64_t longest_us = 0;
  std::string cause;
};

struct AckReport {
  protocol::Role role = protocol::Role::kStandby;
  std::string host;
  Quantiles time;           // from an entry's making until that replica is known to hold it
  uint64_t bytes = 0;       // of input that was released while replies waited for it
  uint64_t last_bytes = 0;  // of those, for which it was the last of the replicas
};

// Over the last 5 to 10 seconds.
struct WaitReport {
  Quantiles reply;                   // from a gateway's read until it has the replies, at the slowest gateway
  Quantiles guest;                   // from the input's arrival at the primary until an entry has consumed it
  Quantiles replicas;                // from then until its release
  uint64_t network_p50_us = 0;       // what those two medians leave of the first
  uint64_t unread_us = 0;            // the longest that a gateway went without catching up with some client
  uint64_t oldest_us = 0;            // of the input that waits now
  std::vector<LongWait> long_waits;  // of over a second
  std::map<std::string, uint64_t> long_wait_counts;  // spells of those by stage, since this primary started
  std::vector<AckReport> acks;                       // of the replicas that replies wait for
};

// Of a workload with an address. Totals count from when this host took that.
struct ClientsReport {
  uint64_t connections = 0;
  uint64_t held_bytes = 0;  // in the connections' records
  uint64_t unsent_bytes = 0;
  uint64_t accepted = 0;
  uint64_t refused = 0;
  uint64_t challenged = 0;
  uint64_t dropped = 0;
  uint64_t rollbacks = 0;
};

struct PrimaryReport {
  State state = State::kDown;
  std::string reason;
  bool in_sync = false;  // it is protected, or would be on a wider link
  bool ended = false;    // it is down only because its program has ended, or it was handed over
  std::string standby;   // the recorded replicas' hosts; empty where there is none
  std::string witness;
  uint64_t dirty_bytes = 0;  // totals since this primary started
  uint64_t wire_bytes = 0;
  uint64_t witness_bytes = 0;
  uint64_t encoding_us = 0;
  uint64_t unprotected_us = 0;
  uint64_t holding_us = 0;
  uint64_t faults = 0;
  double faults_per_second = 0;
  double dirty_bytes_per_second = 0;
  double wire_bytes_per_second = 0;
  double epochs_per_second = 0;
  uint64_t hold_p99_us = 0;
  uint64_t guest_pause_p99_us = 0;
  std::string throttled;  // why, or empty
  std::optional<ResyncReport> resync;
  std::string upgrade;  // what an upgrade or a resize is doing, or empty
  std::vector<LagReport> lags;
  std::vector<ArchiveReport> archives;
  uint64_t lag_count = 0;  // since this primary started
  uint64_t gateways = 0;   // connected
  uint64_t loop_stalls = 0;
  std::optional<Failover> last_failover;
  WaitReport waits;
  double guest_busy_share = 0;
  double guest_core_wait_share = 0;  // of the time, it could run and had no core
  uint64_t longest_callback_us = 0;
  uint64_t heap_used_bytes = 0;     // 0 if the guest does not say
  uint64_t failed_allocations = 0;  // since its process started
  uint64_t files_used_bytes = 0;    // these two are 0 unless its program has a `main`, and is of 0.6 or later
  uint64_t files_capacity_bytes = 0;
  std::optional<ClientsReport> clients{};

  // All that a command or a move can wait for, since long epochs may come and go for ever, and disks be too
  // few.
  bool is_protected_but_for_epochs() const {
    return state == State::kProtected || (ended && in_sync) ||
           reason.starts_with(protocol::kLongEpochReason) || protocol::lacks_only_room(reason);
  }
};

struct CopyReport {
  protocol::Member member;  // a deposed primary calls itself a standby
  protocol::Record record;  // the last that it saw; `spec` is always set, and `version` is 0 if it saw none
  protocol::Term term = 0;  // the highest that it has accepted
  uint64_t index = 0;       // of the last entry that it holds
  uint64_t epoch = 0;
  bool complete = false;                 // it holds a whole checkpoint
  uint64_t progress = 0;                 // Streams::progress of that checkpoint
  std::optional<PrimaryReport> primary;  // only while it runs as one
  std::string problem;                   // if not empty, what keeps it from taking over
  std::optional<uint64_t> follows;       // only of a bridge: the index of the entry before its first
  std::optional<protocol::Spec> spec;    // of its image, which an upgrade may have left behind; from 0.4
  std::optional<uint64_t>
      complete_at;                     // up to 0.5.0: of a filled witness that lacks the log up to this index
  bool crashed_lately = false;         // its guest has, in the last ten minutes
  std::vector<std::string> awaited{};  // the hosts without which it cannot go on
  std::optional<protocol::Mark> whole{};  // the last epoch's end that it holds; from 0.5
};

// A copy whose thread did not answer in time.
struct StuckCopy {
  protocol::CopyId id = 0;
  std::string workload;
};

// A folder or a program on a host's disk that it keeps, but cannot use.
struct UnusableCopy {
  protocol::CopyId id = 0;  // 0 for a program, and for a folder that ccr did not name
  std::string host;
  std::string path;
  std::string problem;
  std::optional<protocol::Record> record;  // as in CopyReport, if the workload is known

  std::string describe() const;
};

// Of a host, over the last few seconds.
struct Cores {
  double idle = 0;
  double stolen_share = 0;  // of the time for which they wanted to run, or of one core if that is more
};

using protocol::OldNote;

struct HostReport {
  directory::HostInfo host;
  std::vector<CopyReport> copies;
  std::vector<StuckCopy> stuck;
  std::vector<UnusableCopy> unusable;
  std::vector<protocol::Record> last_records{};  // that its primaries and standbys knew before they ended
  std::vector<OldNote> old_notes{};
  std::vector<protocol::Stretch> stopgaps{};
  bool is_reading_stopgaps = false;                                        // so that list is not whole yet
  std::vector<std::string> unreadable_stopgaps{};                          // why, for each such file
  std::vector<std::pair<std::string, protocol::Stretch>> stopgap_files{};  // the pieces of `stopgaps`
  Cores cores{};
  bool can_fence = false;        // 0.5.0 cannot, as a notary or for a copy
  bool doubts_restarts = false;  // as copy::RestartDoubts does. No host that calls itself 0.5.0 does
  uint64_t disk_shortfall = 0;   // by which its disk is too small for its witnesses' full load

  bool has_copies() const { return !copies.empty() || !stuck.empty(); }
};

struct CopyDigest {
  std::string host;
  protocol::Role role = protocol::Role::kPrimary;
  uint64_t digest = 0;
  std::string error;  // if not empty, why there is no digest
};

struct Verification {
  uint64_t epoch = 0;
  std::vector<CopyDigest> copies;
};

struct LogText {
  std::string text;          // at most 512 KiB, and empty at the end; need not be UTF-8
  uint64_t next_offset = 0;  // counts all that the guest has written on this host
  // The Unix second in which the text from each of these offsets came. Nothing from a host of 0.5.0.
  std::optional<std::map<uint64_t, int64_t>> seconds{};
};

void to_json(nlohmann::json& json, const Admission& admission);
void from_json(const nlohmann::json& json, Admission& admission);
void to_json(nlohmann::json& json, const PrimaryReport& report);
void from_json(const nlohmann::json& json, PrimaryReport& report);
void to_json(nlohmann::json& json, const CopyReport& report);
void from_json(const nlohmann::json& json, CopyReport& report);
void to_json(nlohmann::json& json, const HostReport& report);
void from_json(const nlohmann::json& json, HostReport& report);
void to_json(nlohmann::json& json, const Verification& verification);
void from_json(const nlohmann::json& json, Verification& verification);
void to_json(nlohmann::json& json, const LogText& log);
void from_json(const nlohmann::json& json, LogText& log);

}  // namespace ccr::control

namespace ccr::channel {
void to_json(nlohmann::json& json, const FaultSample& sample);
void from_json(const nlohmann::json& json, FaultSample& sample);
}  // namespace ccr::channel
