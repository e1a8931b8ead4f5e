// Threads and the scheduler.
#pragma once

#include "base/fd.h"
#include "base/time.h"

namespace ccr {

// The calling thread, and those that it starts, give way to threads that a reply may be waiting for. It needs
// no privileges, and there is no way back.
void lower_priority();

// How long a thread has been ready to run without a core. Always 0 if the kernel does not say.
class CpuWait {
 public:
  explicit CpuWait(int thread = 0);  // 0 for the one that makes it
  Duration total() const;

 private:
  Fd statistics_;
};

}  // namespace ccr
