// What `ccr status` prints. Pure functions.
#pragma once

#include "base/json.h"
#include "cli/survival.h"

namespace ccr::cli {

struct HostStatus {
  directory::HostInfo info;
  std::string problem;  // why it gave no report, or empty
  std::vector<std::string> unusable;
};

// For WorkloadStatus::unserved.
std::vector<std::string> find_gateway_faults(const WorkloadStatus& status,
                                             const std::vector<directory::GatewayInfo>& gateways);

Json workloads_json(const std::vector<WorkloadStatus>& workloads);
Json racks_json(const std::vector<RackStatus>& racks);
// Problems first. Of a large fleet with several racks it lists only the worst, unless it `lists_all`.
std::string workloads_text(std::vector<WorkloadStatus> workloads, double unix_now,
                           const std::vector<RackStatus>& racks = {}, bool lists_all = false);

Json daemons_json(const std::vector<HostStatus>& hosts, std::vector<directory::GatewayInfo> gateways);
std::string hosts_text(std::vector<HostStatus> hosts, const std::vector<directory::GatewayInfo>& gateways);

// As monitoring plug-ins exit: 2 if any is holding, down or unserved, or else kUnknown if any is that, and 0
// only if all are protected.
inline constexpr int kUnknown = 3;
int monitoring_code(const std::vector<WorkloadStatus>& workloads);

}  // namespace ccr::cli
