// Brings a workload's copies to given hosts, while it serves. Blocks; any thread may call.
#pragma once

#include "cli/cluster.h"
#include "cli/move_plan.h"

namespace ccr::cli {

// Returns once they are there, and in sync. Fails if the workload comes to name hosts that `spec` does not,
// and that stand against `wanted`. It then first takes back what its moves have done to those.
Result<> move_copies(const Cluster& cluster, const protocol::Spec& spec, const Placement& wanted);

}  // namespace ccr::cli
