// Counts the turns of one event loop that come late or take long, and logs the worst with their cause. It
// belongs to that loop's thread.
#pragma once

#include <string>

#include "base/priority.h"

namespace ccr::copy {

class Stalls {
 public:
  // The turn should have begun by `due`, began at `woke`, and has just ended.
  void on_turn(const std::string& workload, Time due, Time woke, Time now);

  uint64_t count() const { return count_; }

 private:
  CpuWait cpu_wait_;
  Duration waited_{};  // as of `sampled_`
  Time sampled_{};
  uint64_t count_ = 0;
};

}  // namespace ccr::copy
