// Keeps a crowd of event loops from filling the cores with their timers. A loop that waits for a peer looks
// again every few milliseconds, and among hundreds that is what the peer waits for. So the later its timers
// fire, the fewer it sets (journal/crowds.md). Each belongs to one loop's thread.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace ccr::pacing {

inline constexpr size_t kCrowdOfLoops = 10;  // in one process

class TimerSlack {
 public:
  explicit TimerSlack(Duration longest_gap) : longest_gap_(longest_gap) {}

  // The loop woke at `woke`, and had asked for `due`. Returns the earliest time to ask for next.
  Time on_wake(Time due, Time woke, bool is_in_crowd) {
    if (!is_in_crowd) return {};
    if (due <= woke && due > last_wake_) {
      gap_ = std::min(std::max(kGapForLateness * (woke - due), gap_ * 3 / 4), longest_gap_);
      earliest_ = woke + gap_;
    }
    last_wake_ = woke;
    return earliest_;
  }

 private:
  static constexpr int kGapForLateness = 8;

  const Duration longest_gap_;
  Duration gap_{};
  Time last_wake_{};
  Time earliest_{};
};

}  // namespace ccr::pacing
