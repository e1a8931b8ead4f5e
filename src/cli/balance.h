// Where copies should be, so that each host has an even share of each role. A pure function.
#pragma once

#include "cli/move_plan.h"

namespace ccr::cli {

struct Placed {
  protocol::Spec spec;
  Placement hosts;
  bool may_move = true;
};

// One for each workload. A copy goes only to a host that has its role and room, and that is the one named for
// it, or else in its rack. Planning again from the result moves nothing, unless room was short.
std::vector<Placement> balance(std::vector<Placed> workloads, std::vector<directory::HostInfo> hosts);

}  // namespace ccr::cli
