// The guest's clock and its one timer. Their state is in Unix time, which means the same on the next host.
// The clock is the monotonic one plus an offset from the host, so setting the machine's clock moves neither.
// Where that is behind what the guest has read, the clock runs slow until they meet. See journal/clock.md.
#pragma once

#include <algorithm>
#include <utility>

#include "channel/settings.h"
#include "guest/tracker.h"

namespace ccr::guest {

class GuestClock {
 public:
  // All zero in a new image.
  struct State {
    Duration latest;
    Duration timer_due;  // 0 if it is not set
  };

  GuestClock(Tracker& tracker, const State& state) : tracker_(tracker), state_(state) {}

  Duration now() {
    const Time moment = monotonic_now();
    const Duration elapsed = moment - std::exchange(read_at_, moment);
    if (const Duration offset = agreed_offset(); offset != channel::kUnknownOffset) [[likely]] {
      const Duration slowed = state_.latest + elapsed - elapsed / kSlowdown;
      return advance_to(std::max(moment.time_since_epoch() + offset, slowed));
    }
    return advance_to(state_.latest == 0ns ? read_clock(CLOCK_REALTIME) : state_.latest + elapsed);
  }

  // When the clock reaches the timer's time. A leap forward does not hasten a timer that this process set.
  Time timer_due() {
    if (state_.timer_due == 0ns) return channel::kNever;
    const Duration left = state_.timer_due - state_.latest;
    const Duration offset = agreed_offset();
    if (offset == channel::kUnknownOffset) return std::max(read_at_ + left, timer_earliest_);
    const Time slowed = read_at_ + left + left / (kSlowdown - 1);
    return std::max(std::min(Time(state_.timer_due - offset), slowed), timer_earliest_);
  }

  void set_timer(uint64_t after_ns) {
    const Duration length(std::min<uint64_t>(after_ns, kLongestTimer.count()));
    tracker_.edit(state_.timer_due) = now() + length;
    timer_earliest_ = read_at_ + length;
  }

  // The guest never reads a time before the one that its timer was set for.
  void take_timer() {
    now();
    advance_to(state_.timer_due);
    tracker_.edit(state_.timer_due) = 0ns;
  }

  // In a new process. Until its host knows the time, the clock counts on from its last reading.
  void resume() { read_at_ = monotonic_now(); }

 private:
  static constexpr Duration kLongestTimer = std::chrono::years(100);
  static constexpr int kSlowdown = 16;  // a clock that is ahead loses one part in this many

  // A host of version 0.3 gives none, and the machine's clock has to do.
  Duration agreed_offset() {
    const Duration given(shared().control.unix_offset_ns.load(std::memory_order_relaxed));
    if (given != 0ns) [[likely]]
      return given;
    if (own_offset_ == 0ns) own_offset_ = read_clock(CLOCK_REALTIME) - monotonic_now().time_since_epoch();
    return own_offset_;
  }

  Duration advance_to(Duration time) {
    if (time <= state_.latest) return state_.latest;
    tracker_.edit(state_.latest) = time;
    return time;
  }

  Tracker& tracker_;
  const State& state_;
  Time read_at_;  // when the clock showed `state_.latest`
  Time timer_earliest_;
  Duration own_offset_{};
};

}  // namespace ccr::guest
