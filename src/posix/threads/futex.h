// Futexes, on which libc builds every kind of lock.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

// As a thread ends: tells whoever joins it, or waits for a robust mutex that it holds.
const Thread* holder_of_awaited_mutex(const Thread& waiter);  // null if that is not known
void release_futexes(const Thread& thread);

}  // namespace ccr::posix
