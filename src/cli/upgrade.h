// Moves a workload to another program or size. Blocks; any thread may call.
#pragma once

#include "cli/blueprint.h"
#include "cli/cluster.h"

namespace ccr::cli {

// The code of an error after which the workload has changed all the same.
inline constexpr int kChangedButUnprotected = ENOTRECOVERABLE;

// `wanted` gives the program, its arguments, its files and the size; with no program this is a resize. `how`
// gives the rest. Fails unless the workload still is as `running` says. Returns once it is protected.
Result<> upgrade_workload(const Cluster& cluster, const protocol::Spec& running, const Blueprint& wanted,
                          control::Upgrade how = {});

}  // namespace ccr::cli
