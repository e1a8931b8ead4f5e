// The time for which workloads lacked what only a report finds out: etcd for a host, or room for a witness.
// Their primaries cannot count it. Any thread may call.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "protocol/record/record.h"

namespace ccr::host {

class ReportLapses {
 public:
  // The total of that primary. The time between two reports counts if both found a lapse.
  Duration add(protocol::WorkloadId workload, protocol::CopyId primary, bool has_lapsed, Time now) {
    const std::lock_guard lock(mutex_);
    if (!has_lapsed && !counts_.contains(workload)) return 0ns;
    Count& count = counts_[workload];
    if (count.primary != primary) count = {.primary = primary};
    if (has_lapsed && count.found) count.total += std::max(0ns, now - *count.found);
    count.found = has_lapsed ? std::optional(std::max(now, count.found.value_or(now))) : std::nullopt;
    return count.total;
  }

 private:
  struct Count {
    protocol::CopyId primary = 0;
    std::optional<Time> found{};
    Duration total{};
  };

  std::mutex mutex_;
  std::map<protocol::WorkloadId, Count> counts_;
};

}  // namespace ccr::host
