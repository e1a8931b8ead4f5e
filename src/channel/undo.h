// Puts a dead guest's image back as it was at the end of its last epoch.
#pragma once

#include "channel/child.h"

namespace ccr::channel {

// The last whole epoch in the guest's chunk ring ends at `ring_position`, and no later chunk changes a page.
// False if the log is damaged.
bool undo_open_epoch(const Child& child, uint64_t ring_position);
std::vector<PageNumber> logged_pages(const Child& child);  // in rising order

}  // namespace ccr::channel
