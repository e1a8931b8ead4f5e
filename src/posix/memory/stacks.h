// Stacks are state, so the page below one cannot be taken out of the address space. It is marked instead, and
// the tracker never opens a page with that mark.
#pragma once

#include "base/bytes.h"

namespace ccr::posix {

inline constexpr size_t kStackSize = 8 * kMiB;  // the first thread's, and the default for others

bool place_guard(uintptr_t page);  // false if the page holds anything
void lift_guards(uintptr_t first, size_t size);
void protect_guards();  // in a child of fork, which has no tracker
void zero_around_guards(uintptr_t first, size_t size);

}  // namespace ccr::posix
