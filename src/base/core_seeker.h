// Moves a thread that keeps waiting for its core to another one. One thread at a time.
//
// Once most cores are busy, Linux stops looking for an idle one when a thread wakes, and evens out the queues
// too slowly for a burst: some cores stay half idle while threads queue on others. Nobody can see cheaply
// which is which, so a thread that waits tries another, and one that does not stays. It needs no
// privileges, and keeps to the cores that the thread is allowed. journal/burst-scheduling.md has the figures.
#pragma once

#include "base/priority.h"

namespace ccr {

class CoreSeeker {
 public:
  explicit CoreSeeker(int thread = 0);  // 0 for the one that makes it, and then only that one may call

  // Call it whenever there is work. Returns whether it moved the thread.
  bool step(Time now);

 private:
  bool move() const;

  const int thread_;
  CpuWait cpu_wait_;
  Time sampled_{};
  Duration waited_{};
};

}  // namespace ccr
