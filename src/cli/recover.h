// What a host runs of `ccr recover` with no operator. The call blocks.
#pragma once

#include "cli/cluster.h"

namespace ccr::cli {

// Only a plan that loses nothing, and that leaves no halt and no lost record to decide about.
Result<> recover_unaided(Cluster cluster, const protocol::Spec& spec, const std::stop_token& stop);

}  // namespace ccr::cli
