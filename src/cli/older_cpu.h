// A new program chooses its code by the CPU on which it starts. So where no host could be its standby, an
// upgrade first moves the primary to an older CPU. The call blocks.
#pragma once

#include "cli/blueprint.h"
#include "cli/cluster.h"

namespace ccr::cli {

// By a switchover, if that would help. A rehearsal only says so.
Result<> move_to_older_cpu(const Cluster& cluster, const protocol::Record& record, const Blueprint& wanted,
                           bool is_rehearsal);

}  // namespace ccr::cli
