#include "pacing/rhythm.h"

#include <algorithm>

#include "pacing/cadence.h"

namespace ccr::pacing {
namespace {

constexpr int kUsualOver = 16;    // epochs
constexpr int kLeastOver = 5000;  // likewise, so that a replica which has moved away is no queue for good

}  // namespace

// One stall says little about the next epoch.
void Rhythm::on_release(Duration held) {
  usual_hold_ += (std::min(held, 2 * usual_hold_ + kShortestTick) - usual_hold_) / kUsualOver;
  least_hold_ = std::min(least_hold_ + least_hold_ / kLeastOver + 1ns, held);
}

Duration Rhythm::gap(Duration tick) const {
  const Duration queued = usual_hold_ - least_hold_;
  return queued < kShortestTick ? tick : std::max(tick, std::min(queued, kLongestGap));
}

}  // namespace ccr::pacing
