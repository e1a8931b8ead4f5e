// How much CPU time this virtual machine has lately lost to its hypervisor, and how much it had left. One
// thread measures, and any may ask.
#pragma once

#include <atomic>
#include <optional>

#include "base/cores.h"
#include "control/messages.h"

namespace ccr::host {

class Steal {
 public:
  void measure(Time now, const CoreTicks& total = read_core_ticks());  // about once a second
  // A core may then stop for longer than a sound machine's ever does (journal/knocks.md).
  bool is_heavy() const { return is_heavy_; }
  control::Cores lately() const { return {idle_cores_, stolen_share_}; }

 private:
  std::optional<CoreTicks> last_;
  Time measured_{};
  Duration excess_{};  // of an average core, over what is harmless
  std::atomic<bool> is_heavy_ = false;
  std::atomic<double> idle_cores_ = 0;
  std::atomic<double> stolen_share_ = 0;
};

}  // namespace ccr::host
