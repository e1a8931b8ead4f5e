// How much input all peers of an address together may have uncommitted: what the guest has lately taken in
// about a tenth of a second. So an ACK comes before its peer's timer does, and the rest of a backlog waits at
// shut windows. But the busiest peers then wait for all the others, which doubles a burst's longest wait. So
// after a calm time it is five times as large, and shrinks again within a second of strain.
// Pure; one thread. journal/windows-from-one-budget.md has the measurements.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"
#include "protocol/tcp/table.h"

namespace ccr::protocol::tcp {

class Budget {
 public:
  void on_released(uint64_t consumed_bytes, Duration commit_time, Time now) {
    quickest_commit_ = std::min(quickest_commit_, commit_time);
    const double age = to_seconds(now - std::exchange(released_at_, now));
    const Duration queue = kLongestQueue + 2 * quickest_commit_;
    const double kept = std::exp(-age / to_seconds(queue));
    flow_ = consumed_bytes + static_cast<uint64_t>(static_cast<double>(flow_) * kept);
    calm_ = std::clamp(calm_ + age / to_seconds(was_strained_ ? -kCalmGoesIn : kCalmComesIn), 0.0, 1.0);
    was_strained_ =
        commit_time >= queue || charged + consumed_bytes >= std::clamp(flow_, kLeastBytes, kMostBytes);
  }

  uint64_t size() const { return std::clamp(allowed(), kLeastBytes, kMostBytes); }
  bool has_room() const { return charged < size(); }
  // The window of one borrower. A request that comes in pieces costs its guest more, so a turn is as long as
  // the others can wait.
  uint64_t loan() const {
    return std::max(kQueuesPerRound * std::max(allowed(), kLeastBytes) / borrowers, size() / kMostAtOnce);
  }

  uint64_t charged = 0;  // has arrived, or was just invited, and is not released
  size_t borrowers = 0;

 private:
  static constexpr Duration kLongestQueue = 75ms;
  static constexpr uint64_t kLeastBytes = kWindow;
  static constexpr uint64_t kMostBytes = 4 * kMiB;  // what the filter keeps for a successor
  static constexpr uint64_t kQueuesPerRound = 2;    // of all borrowers
  static constexpr uint64_t kMostAtOnce = 256;
  static constexpr double kQueuesOfBurst = 5;
  static constexpr Duration kCalmComesIn = 2s;
  static constexpr Duration kCalmGoesIn = 1s;

  uint64_t allowed() const {
    return static_cast<uint64_t>(static_cast<double>(flow_) * std::lerp(1.0, kQueuesOfBurst, calm_));
  }

  uint64_t flow_ = 0;
  double calm_ = 0;           // from 0 to 1. A successor has none, since it may inherit an overload
  bool was_strained_ = true;  // at the last release: it was late, or the flow alone would have left no room
  Time released_at_{};
  Duration quickest_commit_ = 1s;
};

}  // namespace ccr::protocol::tcp
