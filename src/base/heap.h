// Keeps malloc from holding on to what a daemon has freed. Merges and resyncs run on threads that come and
// go, and by default each thread's arena stays as large as its hungriest user has made it.
#pragma once

#include "base/time.h"

namespace ccr {

void limit_free_heap();  // for the whole process, before it has a second thread

// A thread's arena grows by one mprotect for each page that it has never had, and each of those waits for all
// who hold the process's mmap lock, such as a fill. This does it at once for 48 MiB, and takes no memory.
void widen_this_threads_arena();

class HeapTrimmer {
 public:
  // Takes each arena's lock in turn, so it must not run at a merge's low priority.
  void step(Time now);

 private:
  Time next_trim_{};
};

}  // namespace ccr
