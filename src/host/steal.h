// Whether this virtual machine has lately been losing CPU time to its hypervisor. A core may then stop for
// longer than a sound machine's ever does (journal/knocks.md). One thread measures, and any may ask.
#pragma once

#include <atomic>
#include <istream>
#include <optional>

#include "base/time.h"

namespace ccr::host {

class Steal {
 public:
  void measure(Time now);                           // about once a second
  void measure(std::istream& proc_stat, Time now);  // the same, from the text of /proc/stat
  bool is_heavy() const { return is_heavy_; }

 private:
  struct Reading {
    Time at;
    double stolen_ticks;
    double all_ticks;
  };

  std::optional<Reading> last_;
  Duration excess_{};  // of an average core, over what is harmless
  std::atomic<bool> is_heavy_ = false;
};

}  // namespace ccr::host
