// `ccr recover --as`: starts a workload's best copy under another name and port. It needs no quorum, since
// the old workload stays as it is.
#pragma once

#include "cli/cases.h"

namespace ccr::cli {

struct Rescue {
  protocol::Spec given;  // the new name, ports and destinations
  std::string side;      // as for plan_recovery
  bool cancels_timer = false;
  bool is_dry_run = false;
};

Result<> rescue(const Cluster& cluster, Case found, const Rescue& wish);  // ESTALE as in recovery_steps.h

}  // namespace ccr::cli
