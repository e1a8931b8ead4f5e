// All that `ccr status` finds out, within a second. Blocks; any thread may call.
#pragma once

#include "cli/status_view.h"

namespace ccr::cli {

struct Overview {
  std::vector<WorkloadStatus> workloads;
  std::vector<HostStatus> hosts;  // only if asked for
  std::vector<directory::GatewayInfo> gateways;
  std::vector<std::string> refused;  // daemons that are too old
};

// Of one workload, unless `name` is empty.
Result<Overview> take_overview(const Cluster& cluster, const std::string& name, bool with_hosts);

}  // namespace ccr::cli
