// Puts a dead guest's image back as it was at the end of its last epoch.
#pragma once

#include "channel/child.h"

namespace ccr::channel {

// The guest's chunk ring must end, at `ring_position`, with a whole epoch. False if the log is damaged.
bool undo_open_epoch(const Child& child, uint64_t ring_position);

}  // namespace ccr::channel
