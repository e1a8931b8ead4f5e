// From how much progress a forced recovery of an earlier release's data went on. Its first primary stores
// that as the floor of its generation's id, which no lookup reads. The call blocks.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

// Nothing until that primary has released.
Result<std::optional<uint64_t>> find_opening_progress(Directory& directory, protocol::WorkloadId id);

}  // namespace ccr::directory
