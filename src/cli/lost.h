// Finds the workloads that hosts hold and etcd has lost. Blocks; any thread may call.
#pragma once

#include "cli/survey.h"

namespace ccr::cli {

// Those with more copies than `records` give them. In a cluster that is well there are none, or a few spares.
std::set<std::string> hosts_with_unrecorded_copies(const std::vector<directory::HostInfo>& hosts,
                                                   const std::vector<protocol::Record>& records);

// For each workload that hosts know and the listing lacks: its primary's report if one runs, or else the
// latest record. One that a notary knows to be deleted counts only while it has a copy.
std::map<protocol::WorkloadId, control::CopyReport> unlisted_workloads(const directory::Listing& listing,
                                                                       const Survey& survey);

// Those of them that etcd has lost or cannot read; only those of that name, unless it is empty.
Result<std::vector<WorkloadStatus>> lost_workloads(const Cluster& cluster, const directory::Listing& listing,
                                                   const Survey& survey, const std::string& name);

struct LostRecord {
  protocol::Record record;
  bool is_deleted = false;
};
// The same, by asking every registered host. Fails if one that seems to hold such copies does not answer.
Result<std::vector<LostRecord>> find_lost_records(const Cluster& cluster);

struct HeldRecords {
  std::vector<LostRecord> lost;
  std::vector<protocol::Spec> listed;  // of etcd's records, and of each later one that a notary holds
};
Result<HeldRecords> find_held_records(const Cluster& cluster);  // likewise

}  // namespace ccr::cli
