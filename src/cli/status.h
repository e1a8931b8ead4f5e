// All that `ccr status` finds out, within a second. Blocks; any thread may call.
#pragma once

#include "cli/status_view.h"

namespace ccr::cli {

struct Overview {
  std::vector<WorkloadStatus> workloads;
  std::vector<HostStatus> hosts;  // only if asked for
  std::vector<directory::GatewayInfo> gateways;
  std::vector<std::string> refused;  // daemons that are too old
  std::vector<RackStatus> racks{};   // unless it is of one workload
};

// Of one workload, unless `name` is empty, and of one rack likewise.
Result<Overview> take_overview(const Cluster& cluster, const std::string& name, bool with_hosts,
                               const std::string& rack = "");

}  // namespace ccr::cli
