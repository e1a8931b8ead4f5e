// `ccr archive --accept-gap`. The call blocks.
#pragma once

#include "archive/archive.h"
#include "archive/records.h"

namespace ccr::archive {

// Stores what running hosts have of the archive's holes, and gives up the rest. Returns whether there was
// any.
Result<bool> accept_gap(const Site& site, const Archive& archive, const protocol::Record& record);

}  // namespace ccr::archive
