// An operator who runs `ccr recover`, with the shipped planner.
#pragma once

#include "tests/sim/cluster.h"

namespace ccr::sim {

// Asks the copies that run, and writes the planned record a moment later. False if there was no plan.
// `stand_ins` are empty hosts that run beside those of their names, and only promise.
bool recover(Cluster& cluster, bool force, const std::vector<Notary>& stand_ins = {});

}  // namespace ccr::sim
