#include "copy/packet_catch.h"

#include "protocol/timing.h"

namespace ccr::copy {

void PacketCatch::follow(edge::Reservation& reservation, const protocol::Node& node, Time now) {
  const bool is_named = node.record().primary.id == node.self().id;
  if (!node.expects_takeover(now) && !is_named) {
    if (std::exchange(next_announcement_, std::nullopt)) reservation.stop_catching();
  } else if (!is_named && now >= next_announcement_.value_or(now)) {
    next_announcement_ = now + protocol::kRetryInterval;
    std::ignore = reservation.catch_packets();  // the takeover reports what keeps it from the device
  }
}

bool PacketCatch::may_have_missed(Time lease_end, bool rests, Time now) {
  if (rests) {
    leased_until_ = Time::max();
  } else if (lease_end > now) {
    return std::exchange(leased_until_, lease_end) <=
           now - (protocol::kLongestStall - protocol::kLeaseOutwait);
  } else if (leased_until_ == Time::max()) {
    leased_until_ = now;
  }
  return false;
}

}  // namespace ccr::copy
