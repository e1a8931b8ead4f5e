// What etcd and all hosts know of each workload, for `ccr recover`.
#pragma once

#include "cli/cluster.h"
#include "cli/evidence.h"
#include "protocol/recovery/plan.h"

namespace ccr::cli {

using protocol::recovery::Recovery;

struct Case {
  protocol::Spec spec;
  Evidence evidence;
  int64_t revision = 0;                                                 // of the stored record
  std::vector<std::pair<std::string, control::UnusableCopy>> unusable;  // with their hosts' addresses
  std::optional<directory::UnreadableRecord> unreadable;                // what etcd has under its name
  std::string unreached;  // if not empty, a host of its record is running, but does not answer this command
  std::string withheld;  // if not empty, why some other running host may hold more of it than it has reported
  std::vector<std::string> reading_logs;  // the addresses of those that have yet to list their stopgap logs
  struct LogPiece {
    std::string address;  // of its host
    std::string path;
    protocol::Mark last;
  };
  std::vector<LogPiece> log_pieces{};  // what each file of its stopgap logs has

  std::string describe() const;  // tells it from a namesake
};

// All but those of which etcd has a tombstone. Blocks for seconds.
Result<std::vector<Case>> gather_cases(const Cluster& cluster);
// Of one that etcd has. It asks only the hosts that its record names.
Result<Case> gather_case(const Cluster& cluster, const protocol::Lookup& stored);
// Tells them to look at etcd now, which only saves them seconds.
void hasten_copies(const Cluster& cluster, const Evidence& evidence);

// By a quorum's word, or by etcd's if the record has no notaries.
bool is_last(const protocol::Lookup& sealed);
// Whether only the hosts can tell which record is the last (R11).
bool has_gone_back(const protocol::Lookup& stored);
const Case* find_case(const std::vector<Case>& cases, protocol::WorkloadId workload);  // or null

}  // namespace ccr::cli
