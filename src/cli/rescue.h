// `ccr recover --as`: starts a workload's best copy under another name and port. It needs no quorum, since
// the old workload stays as it is.
#pragma once

#include "cli/cases.h"
#include "directory/dry_runs.h"

namespace ccr::cli {

struct Rescue {
  protocol::Spec given;         // the new name, ports and destinations
  std::set<std::string> flags;  // as for Restore::plan
  std::string side;             // as for plan_recovery
  bool cancels_timer = false;
  bool is_dry_run = false;
  std::function<Result<>(const directory::Outlook&, const std::string& outcome)> approve;  // in either run
};

Result<> rescue(const Cluster& cluster, Case found, const Rescue& wish);  // ESTALE as in recovery_steps.h

}  // namespace ccr::cli
