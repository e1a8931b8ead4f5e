// What `--keep` does. The call blocks.
#pragma once

#include "archive/archive.h"

namespace ccr::archive {

// Removes some of what no moment from `oldest` on needs, and returns whether more is left. It may be cut
// short anywhere.
Result<bool> prune(const Archive& archive, UnixMicros oldest);

}  // namespace ccr::archive
