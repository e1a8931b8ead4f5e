#include "copy/guest_load.h"

namespace ccr::copy {
namespace {

constexpr Duration kSmoothing = 500ms;

}  // namespace

// The guest counts a callback only once it has returned, so one that is still running is timed from here.
void GuestLoad::sample(const channel::GuestCounters& counters, Time now) {
  const Duration elapsed = now - sampled_;
  if (sampled_ != Time{} && elapsed > 0ns) {
    const bool same_callback = counters.in_callback && last_.in_callback && counters.turns == last_.turns;
    const double worked = to_seconds(counters.busy) - to_seconds(last_.busy) - to_seconds(running_) -
                          (to_seconds(counters.blocked) - to_seconds(last_.blocked));
    const double share = same_callback ? 1 : std::clamp(worked / to_seconds(elapsed), 0.0, 1.0);
    busy_share_ += (share - busy_share_) * std::min(1.0, to_seconds(elapsed) / to_seconds(kSmoothing));
    running_ = same_callback ? running_ + elapsed : 0ns;
    longest_.add(running_, now);
    if (counters.longest_callback != last_.longest_callback) longest_.add(counters.longest_callback, now);
  }
  last_ = counters;
  sampled_ = now;
}

}  // namespace ccr::copy
