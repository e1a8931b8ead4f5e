// What a notary keeps of one workload, the rules by which it signs (N1, W3), and how signatures add up (N2).
// No I/O: the host's notary and the simulator's both run these.
#pragma once

#include <map>

#include "protocol/record/record.h"

namespace ccr::protocol {

inline constexpr size_t kNotaries = 5;

struct SignRequest {
  Record record;           // it has won a swap in etcd
  bool is_sealed = false;  // the sender knows that a quorum has signed it
};

// All in-sync replicas have acknowledged that entry, which ends an epoch of the sender's own term.
struct NoteRequest {
  WorkloadId workload = 0;
  GenerationId generation = 0;
  Mark mark;
};

using Rank = std::pair<GenerationId, uint64_t>;  // as from rank_of

// A forced recovery asks a notary to sign nothing more of the history that it gives up (N7).
struct PromiseRequest {
  WorkloadId workload = 0;
  Rank last;  // of any record that it has seen
  Rank seen;  // this notary refuses if it has signed a later one
};

struct Signature {
  enum class Verdict : uint8_t { kSigned, kRefused, kDeleted };

  Verdict verdict = Verdict::kRefused;
  DiskId disk = 0;
  BootId boot = 0;
  // The rest only answer a SignRequest.
  Mark note;
  bool is_sealed = false;      // the record that the notary now holds
  std::optional<Record> held;  // that record, if it refuses
};

// An answer may go out only once the entry's record, note, promise and deletion are on disk as that call left
// them. The caller fills in `disk` and `boot`.
struct NotaryEntry {
  Signature sign(const SignRequest& request);
  Signature take_note(const NoteRequest& request);
  Signature promise(const PromiseRequest& request);

  std::optional<Record> record;
  bool is_sealed = false;
  GenerationId note_generation = 0;
  Mark note;
  bool is_deleted = false;      // for good, so that no older etcd brings the workload back
  std::optional<Rank> fence{};  // the `last` of its promise

  bool operator==(const NotaryEntry&) const = default;
};

// How many of a list's notaries have signed, or could.
struct Signers {
  size_t all = 0;
  size_t steady = 0;  // they have not restarted since the list was made

  void add(bool is_steady);
  bool are_quorum_of(size_t notaries) const;  // an empty list needs none
};

inline bool stands_in_for(const Notary& one, const Notary& named) {
  return one.disk == named.disk || (one.host == named.host && one.address == named.address);
}

// Counts signers against one list of notaries.
class Tally {
 public:
  explicit Tally(std::vector<Notary> notaries) : notaries_(std::move(notaries)) {}

  void add(DiskId disk, BootId boot);  // one that the list does not name counts for nothing
  // For a fence. A host with a notary's name and address, and another disk, stands in for it as restarted.
  void add_or_stand_in(const Notary& signer);
  bool is_quorum() const;
  std::vector<std::string> missing() const;  // the hosts that do not count yet

 private:
  std::vector<Notary> notaries_;
  std::map<DiskId, bool> is_steady_;  // of each signer
};

// How a notary's host has lately answered this host's beats.
struct NotaryHealth {
  enum class State : uint8_t {
    kUnknown,  // it has only just been asked
    kWell,
    kGone,  // it is away, has another disk, or cannot write
  };
  State state = State::kUnknown;
  Notary current;           // if it is well: its name, address and boot now
  bool is_leaving = false;  // it is being drained, so a spare should take its place
  bool is_slow = false;     // it signs too late for a failover within a second; likewise

  bool is_fit() const { return state == State::kWell && !is_leaving && !is_slow; }
};

}  // namespace ccr::protocol
