// A workload's record: what etcd holds, and what every change of role swaps.
#pragma once

#include <algorithm>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/event_data.h"
#include "base/time.h"

namespace ccr::protocol {

using WorkloadId = uint64_t;
using CopyId = uint64_t;  // random; a copy that is lost or resynced gets a new one
using GatewayId = uint64_t;
using Term = uint64_t;
using Index = uint64_t;
using DiskId = uint64_t;  // random, and kept in a host's data folder
using BootId = uint64_t;  // random, and drawn whenever files are opened, since they may have gone back
// 0 until a forced recovery. Each draws one above the last that it knows, from the time and from chance.
using GenerationId = uint64_t;

// An entry's place in a history. Of two entries that were both released, the later has the higher mark.
struct Mark {
  Term term = 0;
  Index index = 0;

  auto operator<=>(const Mark&) const = default;
};

enum class Role : uint8_t { kPrimary, kStandby, kWitness };
std::string_view name_of(Role role);

// One copy of a workload, and where to find it.
struct Member {
  CopyId id = 0;
  Role role = Role::kPrimary;
  std::string host;
  std::string address;
  BootId boot = 0;  // of a witness: its acknowledgements count only in this one (W1)

  bool operator==(const Member&) const = default;
};

// A host that keeps the workload's last record and note on its disk.
struct Notary {
  std::string host;
  std::string address;
  DiskId disk = 0;
  BootId boot = 0;

  bool operator==(const Notary&) const = default;
};

// Which events pass between a workload's gateways and its guest. Its program decides.
enum class StreamKind : uint8_t {
  kPlain,     // those of 0.4.0
  kExtended,  // also dials and multicasts
  kPaced,     // of a program with a `main`: also half-closes, and a window each way on each connection
};

// What `ccr create` fixes for the workload's life.
struct Spec {
  WorkloadId id = 0;
  std::string name;
  uint64_t heap_bytes = 0;
  uint64_t image_bytes = 0;
  uint16_t port = 0;
  std::string program_hash;
  std::vector<std::string> argv;
  uint64_t cpu_features = 0;    // of the first primary
  uint64_t fixed_epoch_ns = 0;  // 0: epochs close early when replies wait
  uint64_t hang_limit_ns = Duration(10s).count();
  uint64_t client_buffer_bytes = 64 * kMiB;
  std::string rack;
  std::string preferred_primary;  // hosts' names; empty where placement chooses
  std::string preferred_standby;
  std::string preferred_witness;
  uint64_t conversion = 0;  // drawn by each upgrade, resize or rehearsal, whose image fits no other's entries
  StreamKind streams = StreamKind::kPlain;
  std::vector<PortMapping> port_map{};      // empty for a lone `--port P`; otherwise `port` is its first
  std::vector<std::string> destinations{};  // HOST:PORT, of --connect
  std::vector<std::string> publications{};  // IP:PORT, of --publish
  std::string address{};  // such as 10.0.5.17/24, which moves with its primary; empty if gateways serve it
  bool survives_rack = false;  // no reply leaves before a witness outside the primary's rack has it (W7)
  uint64_t address_id = 0;     // drawn by each change to an address

  std::vector<uint16_t> ports() const;
  std::vector<PortMapping> mappings() const;        // a lone `--port P` as P:P
  PortMapping mapping_of(uint16_t own_port) const;  // P:0 for a lone `--port P`; zeros if it lacks that
  bool has_address() const { return !address.empty(); }
  std::string ip() const { return address.substr(0, address.find('/')); }
  // What only one workload can have: its address, or else each port at the gateways. As people read it.
  std::vector<std::string> claims() const;
  std::optional<std::string> claim_shared_with(const Spec& other) const;
  bool operator==(const Spec&) const = default;
};

// A connection whose input crashed the guest twice.
struct Poison {
  GatewayId gateway = 0;
  ConnectionId connection = 0;  // without its slot
  bool skip_on_close = false;

  bool operator==(const Poison&) const = default;
};

inline constexpr std::string_view kTimerHalt = "the guest's timer crashed it twice: ";
// Ends the reason of a crash that halts the workload, and for which no callback can be blamed.
inline constexpr std::string_view kOutsideCallbacks = "; it keeps dying outside its callbacks";
inline constexpr std::string_view kInOnRestore = ", in ccr_on_restore";  // likewise; it counts as `in_timer`

struct CrashNote {
  uint64_t count = 0;
  Term term = 0;  // of the primary whose guest crashed last
  std::string reason;
  bool in_timer = false;
  std::vector<Poison> poisoned;  // those that may still be needed
  bool suspended = false;        // see Record::is_suspended
  Term timer_cancelled_in = 0;   // that term's primary unsets the timer before its guest resumes
  bool in_close = false;         // of a connection that was not blamed for it
  uint64_t doubts = 0;           // crashes in a row for which a suspect was let off

  bool may_be_timers() const { return in_timer || reason.ends_with(kOutsideCallbacks); }
  bool came_before(Term next) const { return count > 0 && term + 1 == next; }
  bool operator==(const CrashNote&) const = default;
};

// `ccr verify` found that the copies differ, and they are not known to be equal again.
struct DisputeNote {
  bool open = false;
  std::vector<CopyId>
      agreeing;  // the replicas, if they equalled each other, or the witness if it alone answered

  bool operator==(const DisputeNote&) const = default;
};

// Together these two disks hold all that was released, until a witness takes their place (R12).
struct Bridge {
  Member log;      // on the host of the primary that dropped the witness; it goes on where the witness's ends
  Member witness;  // the lapsed one

  bool operator==(const Bridge&) const = default;
};

// A safe recovery after etcd had gone back. It took that version for the last, on the word of its hosts.
struct RecoveryNote {
  uint64_t after = 0;
  CopyId witness = 0;  // of that version, if only a lapsed one

  bool operator==(const RecoveryNote&) const = default;
};

// A place where `ccr archive` keeps the workload's history.
struct ArchiveNote {
  std::string url;
  uint64_t max_lag_us = 0;
  bool has_begun = false;  // its log has had an object

  bool operator==(const ArchiveNote&) const = default;
};

// In place of a URL in `handed_over`, while `ccr delete` waits for the archives.
inline constexpr std::string_view kForDeletion = "ccr delete";

struct Record {
  Spec spec;
  uint64_t version = 1;  // counts swaps, and unlike a revision outlives the loss of etcd
  Term term = 1;
  Member primary;                // id 0 after `ccr recover` or a handback, until a replica takes over
  std::vector<Member> replicas;  // in sync: at most one standby, and two witnesses on different hosts
  std::vector<Member> lagging;   // they get entries, but no reply waits for them, and they prove nothing
  std::vector<Notary> notaries;  // none only as an earlier release stored it (legacy.h)
  std::vector<Notary> sealers;   // its parent's notaries, or its own if that had none (N2)
  Mark floor;                    // every in-sync replica has held this entry (W2)
  bool settled = false;          // the primary made the last swap, so these replicas had answered it
  uint64_t generation = 0;       // counts forced recoveries, each of which resets all clients
  GenerationId generation_id = 0;
  std::vector<Notary> former_notaries;  // that forced recoveries left out, and that must hear of them
  CrashNote crash;
  std::string halted;         // if not empty, why no copy may take over
  CopyId distrusted = 0;      // a witness whose disk was found rolled back
  bool replies_lost = false;  // halted, and every recorded copy stems from such a disk
  std::optional<Bridge> bridge;
  DisputeNote dispute;
  std::vector<CopyId> outdone;  // the last forced recovery saw that these hold no more than the copy it took
  uint64_t successions = 0;     // counts upgrades and resizes
  uint64_t successions_barred = 0;  // raising it ends any that is under way
  std::vector<ArchiveNote> archives;
  std::string handed_over;  // if not empty, the archive from which another site may go on with it
  // These tell a fork among records without notaries (legacy.h), and never change once there are some.
  std::vector<uint16_t> ancestors;  // digests of the last such versions before this one, the latest first
  std::vector<RecoveryNote> recoveries;  // all of this generation, so they outlast the digests
  uint64_t notarised_at = 0;             // the first version with notaries, if its parent had none

  CopyId last_witness() const;  // the recorded one, or else the lapsed one, or else 0
  bool has_notaries() const { return !notaries.empty(); }
  // In sync. Of two witnesses, the one that shares the least with the primary and the standby, or the first.
  const Member* replica(Role role) const;
  const Member* any_standby() const;      // in sync or not: under load it may step aside at any moment
  std::vector<Member> witnesses() const;  // in sync
  bool has_replica(CopyId id) const;      // in sync
  bool is_far_witness(CopyId id) const;   // it is replica(Role::kWitness)
  bool has_laggard(CopyId id) const;
  bool names(CopyId id) const;  // in any part
  std::vector<Member> members() const;
  bool is_full() const;       // its primary has recorded every replica, and three hosts have copies
  bool is_objection() const;  // not to be acted on: only `ccr recover` may replace it
  bool is_halted_by_timer() const { return halted.starts_with(kTimerHalt); }
  bool is_halted_by_guest() const;  // by its timer, its full heap, or deaths outside its callbacks
  // After such a halt, or a hand-over: a primary keeps the copies, and its guest gets no callback.
  bool is_suspended() const { return crash.suspended || !handed_over.empty(); }
  bool is_being_deleted() const { return handed_over == kForDeletion; }
  std::string why_suspended() const;
  bool operator==(const Record&) const = default;
};

// It is 0 for a new workload. Each forced recovery raises it, and nothing else changes it. One that names no
// notaries draws no id, so its count stands in, also once the record has some.
inline GenerationId generation_of(const Record& record) {
  return std::max(record.generation_id, record.generation);
}

// Of two sealed records, the later has the higher rank.
inline std::pair<GenerationId, uint64_t> rank_of(const Record& record) {
  return {generation_of(record), record.version};
}

// Why a workload is halted, if that crash halts it.
std::string describe_halt(const CrashNote& crash, const Spec& spec);
std::string describe_restart(const Spec& spec);  // the way on for a program with a `main`

// `next` as the version that follows `last`.
Record descended_from(const Record& last, Record next);

// What a linearizable read of etcd returns, and what a Sealing makes of that.
struct Lookup {
  enum class State : uint8_t {
    kFound,
    kDeleted,   // by `ccr delete`
    kMissing,   // etcd has lost it
    kUnsealed,  // too few notaries have signed `record`, so nobody may act on it (N3)
  };
  State state = State::kFound;
  Record record;
  int64_t revision = 0;  // what a swap must name: its mod_revision, or minus that of a later restore's mark
  uint64_t floor = 0;    // the highest Streams::progress known to have been released in this generation
  Mark noted;  // if it makes the caller the primary: the highest note of the quorum that signed it (W5)
  bool is_latest = false;            // a quorum has just said that it holds nothing later (N6)
  std::vector<std::string> awaited;  // the notaries' hosts that a round lacked
  bool lacks_proof =
      false;  // that whoever wrote it to etcd had the secret, so nobody may begin to sign it (N8)

  // It came out of a backup and has no notaries, so only all its members can tell that it is the last (R11).
  bool predates_restore() const { return revision < 0 && !record.has_notaries(); }
};

// Fields that a document lacks keep their defaults. from_json throws nlohmann::json::exception.
void to_json(nlohmann::json& json, Role role);
void from_json(const nlohmann::json& json, Role& role);
void to_json(nlohmann::json& json, const Member& member);
void from_json(const nlohmann::json& json, Member& member);
void to_json(nlohmann::json& json, const Notary& notary);
void from_json(const nlohmann::json& json, Notary& notary);
void to_json(nlohmann::json& json, const Mark& mark);
void from_json(const nlohmann::json& json, Mark& mark);
void to_json(nlohmann::json& json, const Spec& spec);
void from_json(const nlohmann::json& json, Spec& spec);
void to_json(nlohmann::json& json, const Record& record);
void from_json(const nlohmann::json& json, Record& record);

}  // namespace ccr::protocol
