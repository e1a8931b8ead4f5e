// Notices when a copy's process has not run, which says nothing about its peers, and when that keeps
// happening. Such a replica always answers in the end, but input piles up, and a takeover takes seconds.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/timing.h"

namespace ccr::protocol {

class StallMeter {
 public:
  void expect_call_by(Time due) { due_ = due; }

  // Returns the stall that has just ended, or 0.
  Duration on_call(Time now) {
    const Duration gap = now - std::exchange(called_, now);
    Duration stall{};
    if (due_ && now >= *due_) stall = now - *std::exchange(due_, now);
    const Duration change = stall >= kLongStall ? gap : -std::min(gap, kUsualDelay) * 3 / 2;
    lost_ = std::clamp<Duration>(lost_ + change, 0ns, kMost);
    return stall >= kLeastStall ? stall : 0ns;
  }

  // It has lately run under two fifths of the time. One stall shows for 100 ms at most.
  bool has_stalled() const { return lost_ >= kTelling; }

 private:
  static constexpr Duration kLeastStall = 10ms;
  static constexpr Duration kLongStall = 20ms;
  static constexpr Duration kTelling = 150ms;
  static constexpr Duration kMost = 2 * kTelling;

  std::optional<Time> due_;
  Time called_{};
  Duration lost_{};
};

}  // namespace ccr::protocol
