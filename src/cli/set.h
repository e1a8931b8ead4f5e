// Changes a workload's settings while it serves, for every command that does. Blocks; any thread may call.
#pragma once

#include "cli/cluster.h"
#include "cli/settings.h"

namespace ccr::cli {

Result<> check_change(const Cluster& cluster, const Change& change);  // changes nothing

// Returns once its primary uses them, and its copies are on any hosts that the change names.
Result<> change_workload(const Cluster& cluster, const Change& change);

}  // namespace ccr::cli
