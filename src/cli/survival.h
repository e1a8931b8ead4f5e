// What a workload would survive now, and how many more deaths a rack has room for. Pure functions, for
// `ccr status`. `hosts` are those that are listed, by name.
#pragma once

#include "cli/survey.h"

namespace ccr::cli {

// The largest single loss after which it would go on by itself, with every reply.
Survival survival_of(const WorkloadStatus& status, const std::vector<directory::HostInfo>& hosts);

struct RackStatus {
  std::string name;
  size_t hosts = 0;
  std::map<std::string, size_t> states{};  // how many workloads are in each
  size_t workloads = 0;
  size_t surviving_rack = 0;
  // Its hosts that could die one after another, the fullest first, and leave each primary a place in the
  // rack.
  size_t primary_deaths = 0;
  // Likewise for its standby hosts, whose standbys may go to any host with that role.
  size_t standby_deaths = 0;
};

// None if no host or workload has a rack. Those with the most workloads in trouble come first.
std::vector<RackStatus> sum_up_racks(const std::vector<WorkloadStatus>& workloads,
                                     const std::vector<directory::HostInfo>& hosts);

}  // namespace ccr::cli
