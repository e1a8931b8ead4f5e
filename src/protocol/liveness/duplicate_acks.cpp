#include "protocol/liveness/duplicate_acks.h"

#include <algorithm>
#include <utility>

namespace ccr::protocol {
namespace {

constexpr Duration kInterval = 4ms;
constexpr int kMostInARow = 3;  // the first may pass the next entry on its way
constexpr int kMostSaved = 16;
constexpr int kEntriesPerAck = 8;  // at least, so that uneven traffic pays little for them
constexpr int kGapsRemembered = 8;

}  // namespace

void DuplicateAcks::on_entry(Time now) {
  const Duration gap = std::min(now - std::exchange(last_entry_, now), 2 * kHeartbeatInterval);
  usual_gap_ += (gap - usual_gap_) / kGapsRemembered;
  savings_ = std::min(savings_ + 1, kMostSaved * kEntriesPerAck);
  due_ = usual_gap_ < kHeartbeatInterval ? now + usual_gap_ + kInterval : Time::max();
}

bool DuplicateAcks::take(Time now) {
  if (now < due()) return false;
  savings_ -= kEntriesPerAck;
  due_ = now - last_entry_ - usual_gap_ < kMostInARow * kInterval ? now + kInterval : Time::max();
  return true;
}

Time DuplicateAcks::due() const { return savings_ >= kEntriesPerAck ? due_ : Time::max(); }

}  // namespace ccr::protocol
