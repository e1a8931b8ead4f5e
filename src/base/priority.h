// Threads and the scheduler.
#pragma once

#include "base/fd.h"
#include "base/time.h"

namespace ccr {

// The calling thread, and those that it starts, give way to threads that a reply may be waiting for. It needs
// no privileges, and there is no way back.
void lower_priority();
// The same at each wake-up, but on busy cores they keep their share: for work that replies wait for in the
// end.
void give_way_on_wakeups();

// Raises a thread above the usual priority. That needs CAP_SYS_NICE or room in RLIMIT_NICE, and a refusal
// only costs time. What the thread starts has no boost, and a thread whose operator has given it another
// priority keeps that.
class Boost {
 public:
  explicit Boost(int thread = 0);  // 0 for the one that makes it, and then only that one may call
  void set(int steps);             // of niceness; free if unchanged

 private:
  const int thread_;
  const bool is_usual_;
  int steps_ = 0;
};

// How long a thread has been ready to run without a core. Always 0 if the kernel does not say.
class CpuWait {
 public:
  explicit CpuWait(int thread = 0);  // 0 for the one that makes it
  Duration total() const;

 private:
  Fd statistics_;
};

}  // namespace ccr
