// Waits for a workload to get somewhere, and shows how far it is. Blocks; any thread may call.
#pragma once

#include "cli/survey.h"

namespace ccr::cli {

std::string describe_resync(const control::ResyncReport& resync);

// Shows progress, and calls `step` with each new status until it returns true. Gives up on a workload that
// is halted or has stopped getting anywhere; `goal` completes the sentence "NAME is not yet ...".
using Step = std::function<Result<bool>(const WorkloadStatus&)>;
Result<WorkloadStatus> await(const Cluster& cluster, const protocol::Spec& spec, std::string_view goal,
                             const Step& step);
// A suspended one stays `down`, so it need only be in sync.
Result<WorkloadStatus> await_protected(const Cluster& cluster, const protocol::Spec& spec);

}  // namespace ccr::cli
