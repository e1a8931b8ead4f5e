// Creating and deleting a workload, for every command that does. Blocks; any thread may call.
#pragma once

#include "cli/blueprint.h"
#include "cli/chooser.h"

namespace ccr::cli {

// Returns once it is protected and every gateway serves its port. After a failure nothing of it is left.
Result<> create_workload(const Cluster& cluster, const Blueprint& blueprint, PrimaryChooser& chooser);

// Returns once its name, port and room can be used again.
Result<> delete_workload(const Cluster& cluster, const protocol::Spec& spec);

}  // namespace ccr::cli
