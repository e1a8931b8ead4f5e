// An operator who runs `ccr recover`, with the shipped planner.
#pragma once

#include "tests/sim/cluster.h"

namespace ccr::sim {

// Asks the copies that run, and writes the planned record a moment later. False if there was no plan.
bool recover(Cluster& cluster, bool force);

}  // namespace ccr::sim
