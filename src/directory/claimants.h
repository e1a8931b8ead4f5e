// Workloads that claim an archive before they have a record. A note of one proves that it has served nobody,
// since the record's creation erases it. The calls block.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

Result<> note_claimant(Directory& directory, const protocol::Spec& spec);
// True if it has a note. It can then never be created.
Result<bool> bar_claimant(Directory& directory, protocol::WorkloadId id);

}  // namespace ccr::directory
