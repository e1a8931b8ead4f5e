// Creating and deleting a workload, for every command that does. Blocks; any thread may call.
#pragma once

#include "cli/blueprint.h"
#include "cli/cluster.h"

namespace ccr::cli {

// Returns once it is protected and every gateway serves its port. After a failure nothing of it is left.
Result<> create_workload(const Cluster& cluster, const Blueprint& blueprint);

// Returns once its name, port and room can be used again.
Result<> delete_workload(const Cluster& cluster, const protocol::Spec& spec);

// The hosts that could be its primary and leave room for both replicas, best first. A pure function.
Result<std::vector<directory::HostInfo>> primary_candidates(const std::vector<directory::HostInfo>& hosts,
                                                            const protocol::Spec& spec, uint64_t seed);

}  // namespace ccr::cli
