#include "pacing/reading.h"

#include <algorithm>

namespace ccr::pacing {
namespace {

constexpr Duration kShortOfCoresFrom = 2ms;  // no other cause makes the tick this long
constexpr Duration kBehindFrom = 20ms;
constexpr Duration kLongestGapWithReplies = 20ms;
constexpr Duration kLongestGap = 40ms;  // by then Linux sends its delayed ACK

}  // namespace

// A gap is always shorter than what the oldest input has waited, so it makes no wait the longest.
bool Reading::at_tick(Duration period, Time now) {
  const Duration gap = now - last_read_;
  if (was_between_ticks_ && gap < period / 2) return false;
  if (is_behind(period, now) && gap < std::min((now - oldest_) * 3 / 4, kLongestGap)) return false;
  last_read_ = now;
  was_between_ticks_ = false;
  return true;
}

bool Reading::with_replies(Duration period, Time now) {
  if (!is_behind(period, now)) return false;
  const Duration least_gap = std::max(std::min((now - oldest_) / 3, kLongestGapWithReplies), period * 3 / 4);
  if (now - last_read_ < least_gap) return false;
  last_read_ = now;
  was_between_ticks_ = true;
  return true;
}

bool Reading::is_behind(Duration period, Time now) const {
  return period >= kShortOfCoresFrom && oldest_ < last_read_ && now - oldest_ >= kBehindFrom;
}

}  // namespace ccr::pacing
