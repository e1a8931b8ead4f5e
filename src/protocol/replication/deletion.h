// The one rule for deleting a copy on disk or a stopgap log (R11). Pure functions.
//
// It goes only if its workload was deleted, or two other whole copies on different hosts hold all that it
// has released, or a later state of that history. Want of room, damage and errors in opening are no reasons.
#pragma once

#include "protocol/replication/stretch.h"

namespace ccr::protocol {

// Something of a workload on a host's disk.
struct Deposit {
  static Deposit of_copy(CopyId copy, const Record& known);  // the last record that it has seen
  static Deposit of_log(const Stretch& stretch);

  CopyId id = 0;
  uint64_t generation = 0;  // these two as in a Record
  GenerationId generation_id = 0;
  std::optional<Mark> log_end{};  // only of a log, since no record says whether one is still written
};

enum class Fate : uint8_t {
  kStays,
  kPassedOver,  // by a forced recovery, so it stays for the operator, and is reported
  kSuperseded,
  kDeleted,  // its workload is
};

inline bool may_go(Fate fate) { return fate == Fate::kSuperseded || fate == Fate::kDeleted; }

// `is_serving`: since `sealed` was read, its primary has said that it releases under that very record. Only
// that shows the witnesses to be whole, and in the boots that it names.
Fate fate_of(const Deposit& deposit, const Lookup& sealed, bool is_serving);

// Without this, nothing is superseded under that record.
bool names_successors(const Record& record);

}  // namespace ccr::protocol
