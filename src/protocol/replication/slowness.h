// Tells a replica whose host keeps stalling (L6), as under a CPU quota. Only the replica can tell its stalls
// from a queue on its link, so this goes by its own reports.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace ccr::protocol {

// The time that it has lost, beyond a tenth of all.
class Slowness {
 public:
  // `stalled` is its total so far. While it says that it `hardly_runs`, all the time counts besides.
  void on_report(Duration stalled, bool hardly_runs, Time now) {
    const Duration passed = std::min(now - std::exchange(reported_, now), kMostAtOnce);
    const Duration more = std::max(stalled - stalled_, 0ns);
    stalled_ += more;
    if (more > 0ns && now - more - std::exchange(woke_, now) < kLongestPeriod)
      next_expected_by_ = now + kLongestPeriod;
    add(std::min(more, kMostAtOnce) + (hardly_runs ? passed : 0ns) - passed / 10);
  }
  // A replica watches for short stalls only once it has had one.
  void on_rejoined(Time now) { woke_ = now; }
  // If the primary stalls too, all hosts may be as busy.
  void on_own_stall(Duration stall) { add(-2 * stall); }

  bool may_recur(Time now) const { return now < next_expected_by_ && lost_ > 0ns; }
  bool lasts() const { return lasts_; }

 private:
  static constexpr Duration kMostAtOnce = 100ms;
  static constexpr Duration kLongestPeriod = 150ms;  // a quota's is 100 ms by default
  static constexpr Duration kTelling = 750ms;

  void add(Duration more) {
    lost_ = std::clamp<Duration>(lost_ + more, 0ns, kTelling);
    lasts_ = lasts_ ? lost_ > kTelling / 2 : lost_ == kTelling;
  }

  Time reported_{};
  Duration stalled_{};
  Time woke_{};  // from its last stall
  Time next_expected_by_{};
  Duration lost_{};
  bool lasts_ = false;
};

}  // namespace ccr::protocol
