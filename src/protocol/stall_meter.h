// Notices when a copy's process has not run, which says nothing about its peers, and when that keeps
// happening. Such a replica always answers in the end, but stores so little that input piles up.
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
    if (stall < kLeastStall) stall = {};
    lost_ = std::clamp<Duration>(
        lost_ + (stall > 0ns ? std::min(gap, kMostOfOne) : -kRecovery * std::min(gap, kUsualDelay)), 0ns,
        kMost);
    return stall;
  }

  // For half a second it has run under a fifth of the time. One stall is never enough.
  bool keeps_stalling() const { return lost_ >= kDropReplicaAfter; }

 private:
  static constexpr Duration kLeastStall = 20ms;
  static constexpr Duration kMostOfOne = 400ms;
  static constexpr Duration kMost = 2 * kDropReplicaAfter;
  static constexpr int kRecovery = 4;

  std::optional<Time> due_;
  Time called_{};
  Duration lost_{};
};

}  // namespace ccr::protocol
