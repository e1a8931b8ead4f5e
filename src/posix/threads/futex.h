// Futexes, on which libc builds every kind of lock.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

// As a thread ends: tells whoever joins it, or waits for a robust mutex that it holds.
void release_futexes(const Thread& thread);

}  // namespace ccr::posix
