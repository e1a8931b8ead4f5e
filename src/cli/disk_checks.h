// Whether hosts' disks have the room that the manual gives their witnesses. Blocks; any thread may call.
#pragma once

#include "cli/cluster.h"
#include "cli/finding.h"

namespace ccr::cli {

// Only a filled witness knows how well its guest compresses, so `ccr create` can tell this only at its end.
void warn_of_small_disks(const Cluster& cluster, const protocol::Record& record);
std::vector<Finding> check_disk_sizes(const Cluster& cluster);  // for `ccr doctor`

}  // namespace ccr::cli
