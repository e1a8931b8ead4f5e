// Decides which workload an archive belongs to. A claim is the log's next object, so no rival's claim and no
// entry of the former owner can take its place or follow it. The call blocks.
#pragma once

#include "archive/archive.h"

namespace ccr::archive {

// Goes behind any entries that have come since `seen`, and returns the claim. Fails if another claim came
// first.
Result<LogHeader> claim(const Archive& archive, const LogObject& seen, protocol::WorkloadId claimant,
                        bool is_forced = false);
// Makes all as it was before `claim`, whose workload must never have served and never serve. It does nothing
// if an object has followed that.
Result<> give_back(const Archive& archive, const LogObject& claim);

}  // namespace ccr::archive
