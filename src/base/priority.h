// Threads and the scheduler.
#pragma once

#include "base/fd.h"
#include "base/time.h"

namespace ccr {

// The calling thread, and those that it starts, give way to threads that a reply may be waiting for. It needs
// no privileges, and there is no way back.
void lower_priority();

// How long the thread that made it has been ready to run without a core. Always 0 if the kernel does not say.
class CpuWait {
 public:
  CpuWait();
  Duration total() const;

 private:
  Fd statistics_;
};

// How busy the machine is, as a part of the cores that this process may use.
class CoreUse {
 public:
  CoreUse();

  double since_last_call(Time now);

 private:
  Fd uptime_;
  double all_cores_;
  double usable_cores_;
  Time called_{};
  double idle_seconds_ = 0;
};

}  // namespace ccr
