#include "protocol/liveness/duplicate_acks.h"

#include <algorithm>
#include <utility>

namespace ccr::protocol {
namespace {

constexpr Duration kInterval = 4ms;
constexpr int kGapsCovered = 3;        // since the next entry may not have been sent yet
constexpr Duration kLeastGap = 500us;  // closer entries count as one arrival
constexpr int kGapsRemembered = 8;

}  // namespace

void DuplicateAcks::on_entry(Time now) {
  if (now - arrived_ < kLeastGap) return;
  const Duration gap = std::min(now - std::exchange(arrived_, now), 2 * kHeartbeatInterval);
  usual_gap_ += (gap - usual_gap_) / kGapsRemembered;
  due_ = usual_gap_ < kHeartbeatInterval ? now + usual_gap_ + kInterval : Time::max();
}

bool DuplicateAcks::take(Time now) {
  if (now < due_) return false;
  due_ = now - arrived_ < kGapsCovered * (usual_gap_ + kInterval) ? now + kInterval : Time::max();
  return true;
}

}  // namespace ccr::protocol
