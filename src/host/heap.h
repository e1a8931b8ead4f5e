// Keeps malloc from holding on to what a host has freed. Merges and resyncs run on threads that come and go,
// and by default each thread's arena stays as large as its hungriest user has made it.
#pragma once

#include "base/time.h"

namespace ccr::host {

void limit_free_heap();  // for the whole process, before it has a second thread

class HeapTrimmer {
 public:
  // Takes each arena's lock in turn, so it must not run at a merge's low priority.
  void step(Time now);

 private:
  Time next_trim_{};
};

}  // namespace ccr::host
