// The guest's clock and its one timer. Their state is in Unix time, which means the same on the next host.
// The timer runs on the monotonic clock, so setting the machine's clock does not move it.
#pragma once

#include <algorithm>

#include "channel/pacing.h"
#include "guest/tracker.h"

namespace ccr::guest {

class GuestClock {
 public:
  // All zero in a new image.
  struct State {
    Duration latest;
    Duration timer_due;  // 0 if it is not set
    Duration timer_length;
  };

  GuestClock(Tracker& tracker, const State& state) : tracker_(tracker), state_(state) {}

  Duration now() { return advance_to(read_clock(CLOCK_REALTIME)); }
  Time timer_due() const { return timer_due_; }

  void set_timer(uint64_t after_ns) {
    const Duration length(std::min<uint64_t>(after_ns, kLongestTimer.count()));
    tracker_.edit(state_.timer_due) = now() + length;
    tracker_.edit(state_.timer_length) = length;
    timer_due_ = monotonic_now() + length;
  }

  // The guest never reads a time before the one that its timer was set for.
  void take_timer() {
    advance_to(state_.timer_due);
    tracker_.edit(state_.timer_due) = 0ns;
    timer_due_ = channel::kNever;
  }

  // In a new process. If this machine's clock is behind, the wait is still no longer than was asked for.
  void resume() {
    if (state_.timer_due == 0ns) return;
    const Duration left = std::clamp(state_.timer_due - read_clock(CLOCK_REALTIME), 0ns, state_.timer_length);
    timer_due_ = monotonic_now() + left;
  }

 private:
  static constexpr Duration kLongestTimer = std::chrono::years(100);

  Duration advance_to(Duration time) {
    if (time <= state_.latest) return state_.latest;
    tracker_.edit(state_.latest) = time;
    return time;
  }

  Tracker& tracker_;
  const State& state_;
  Time timer_due_ = channel::kNever;
};

}  // namespace ccr::guest
