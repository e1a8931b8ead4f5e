// How much input all peers of an address together may have uncommitted: what the guest has lately taken in
// about a tenth of a second. So an ACK comes before its peer's timer does, and the rest of a backlog waits at
// shut windows. Pure; one thread. journal/windows-from-one-budget.md has the measurements.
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
    const double kept = std::exp(-age / to_seconds(kLongestQueue + 2 * quickest_commit_));
    flow_ = consumed_bytes + static_cast<uint64_t>(static_cast<double>(flow_) * kept);
  }

  uint64_t size() const { return std::clamp(flow_, kLeastBytes, kMostBytes); }
  bool has_room() const { return charged < size(); }
  // The window of one borrower. A request that comes in pieces costs its guest more, so a turn is as long as
  // the others can wait.
  uint64_t loan() const {
    return std::max(kQueuesPerRound * std::max(flow_, kLeastBytes) / borrowers, size() / kMostAtOnce);
  }

  uint64_t charged = 0;  // has arrived, or was just invited, and is not released
  size_t borrowers = 0;

 private:
  static constexpr Duration kLongestQueue = 75ms;
  static constexpr uint64_t kLeastBytes = kWindow;
  static constexpr uint64_t kMostBytes = 4 * kMiB;  // what the filter keeps for a successor
  static constexpr uint64_t kQueuesPerRound = 2;    // of all borrowers
  static constexpr uint64_t kMostAtOnce = 256;

  uint64_t flow_ = 0;
  Time released_at_{};
  Duration quickest_commit_ = 1s;
};

}  // namespace ccr::protocol::tcp
