// Has witnesses catch up from stopgap logs, for `ccr recover` (W6). It blocks.
#pragma once

#include "cli/cluster.h"
#include "cli/evidence.h"

namespace ccr::cli {

// It notes in the evidence how far each has got, or in a dry run would. Returns clauses on those that failed.
std::string extend_witnesses(const Cluster& cluster, Evidence& evidence, bool force, bool dry_run);

}  // namespace ccr::cli
