// The check of `ccr doctor` that each workload's clients are served. Blocks.
#pragma once

#include "cli/cluster.h"
#include "cli/finding.h"

namespace ccr::cli {

std::vector<Finding> check_clients(const Cluster& cluster);

}  // namespace ccr::cli
