// Creating and deleting a workload, for every command that does. Blocks; any thread may call.
#pragma once

#include "cli/blueprint.h"
#include "cli/chooser.h"
#include "cli/claims.h"

namespace ccr::cli {

// Whether its create got no further than this record, so that it has no state. Another create replaces it.
bool was_cut_short(const Cluster& cluster, const protocol::Record& listed);
Result<bool> remove_if_cut_short(const Cluster& cluster, const protocol::Record& listed);

// Returns once it is protected and every gateway serves its port. After a failure nothing of it is left,
// unless it may have served a client.
Result<> create_workload(const Cluster& cluster, const Blueprint& blueprint, PrimaryChooser& chooser);

struct Deletion {
  bool by_id = false;  // it reports the id, since the name may be another's
  bool forgets_archives = false;
};
// Returns once its name, port and room can be used again.
Result<> delete_workload(const Cluster& cluster, const protocol::Record& known, const Deletion& how = {});

}  // namespace ccr::cli
