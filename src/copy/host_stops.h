// Whether this whole process has lately stopped more than once, for long. It runs well in between, so a
// copy's StallMeter soon forgets, and a new copy has seen nothing. But a takeover would meet the next stop,
// or two. Any thread may call keeps_stopping.
#pragma once

#include <atomic>
#include <optional>

#include "base/time.h"

namespace ccr::copy {

class HostStops {
 public:
  bool keeps_stopping(Time now) const { return now < until_.load(); }

  // A thread that never blocks has just run, and last did at `before`.
  void on_run(Time before, Time now) {
    if (now - before < kLongStop) return;
    if (last_ && before - *last_ < kRememberFor) until_ = now + kRememberFor;
    last_ = now;
  }

 private:
  static constexpr Duration kLongStop = 350ms;  // a failover outlasts two shorter ones within its second
  static constexpr Duration kRememberFor = 3s;

  std::optional<Time> last_;
  std::atomic<Time> until_{};
};

}  // namespace ccr::copy
