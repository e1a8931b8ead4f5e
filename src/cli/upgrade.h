// Moves a workload to another program or size. Blocks; any thread may call.
#pragma once

#include "cli/blueprint.h"
#include "cli/cluster.h"
#include "cli/flags.h"

namespace ccr::cli {

// The code of an error after which the workload has changed all the same.
inline constexpr int kChangedButUnprotected = ENOTRECOVERABLE;

void declare_timeout_flag(CLI::App& app, control::Upgrade& how);

// Fails unless that host may be asked to end a program with a `main`.
Result<> check_doubts_restarts(const control::HostReport& report);

// `wanted` gives the program, its arguments, its files and the size; with no program this is a resize. `how`
// gives the rest. Fails unless the workload still is as `running` says. Returns once it is protected.
Result<> upgrade_workload(const Cluster& cluster, const protocol::Spec& running, const Blueprint& wanted,
                          control::Upgrade how = {});

}  // namespace ccr::cli
