// What `--keep` does. The call blocks.
#pragma once

#include "archive/archive.h"

namespace ccr::archive {

// Removes some of what no moment from `oldest` on needs, and returns whether more is left. It may be cut
// short anywhere. The clock may be wrong, so it also keeps all since the log was `oldest_age_us` old.
Result<bool> prune(const Archive& archive, UnixMicros oldest, int64_t oldest_age_us = INT64_MAX);

}  // namespace ccr::archive
