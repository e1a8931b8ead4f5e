#include "pacing/standing_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ccr::pacing {
namespace {

constexpr Duration kLongHold = 15ms;
constexpr Duration kMemory = 1s;
constexpr Duration kMostAtOnce = 200ms;   // so that one stall makes no disk slow
constexpr double kStandingPart = 0.6;     // more than a surge's own queue makes
constexpr Duration kRememberFor = 64s;    // a queue that compression has emptied would come back without it
constexpr double kAffordableRate = 30e6;  // compressing takes about a sixth of a core

}  // namespace

void StandingQueue::on_release(Duration held_for_disks, Time now) {
  const Duration passed = std::min(now - std::exchange(released_, now), kMostAtOnce);
  const double is_queued = held_for_disks >= kLongHold ? 1 : 0;
  queued_part_ = std::lerp(queued_part_, is_queued, to_seconds(passed) / to_seconds(kMemory));
  if (queued_part_ >= kStandingPart) remembered_until_ = now + kRememberFor;
}

bool StandingQueue::calls_for_compression(Time now) const {
  return now < remembered_until_ && surge_.usual_rate() <= kAffordableRate;
}

}  // namespace ccr::pacing
