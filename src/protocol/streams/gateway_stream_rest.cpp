// A stream's rest (Q3). It offers that in place of a keepalive, and sleeps once the primary has agreed.
#include "protocol/streams/gateway_stream.h"
#include "protocol/timing.h"

namespace ccr::protocol {

bool GatewayStream::may_rest() {
  if (!connected_ || unreleased_bytes() > 0 || is_draining_ || etcd_went_back_ || has_lead()) return false;
  const bool hears_standby = standby_check_.is_vouched_for(network_);
  return network_.vouches_for(primary_) && hears_standby && !standby_check_.is_waiting() &&
         standby_check_.path() == PathState::kClear;
}

bool GatewayStream::offer_rest() {
  const uint64_t traffic = input_.end() + output_received_;
  if (std::exchange(traffic_at_keepalive_, traffic) != traffic || !may_rest()) return false;
  network_.send(primary_, Lane::kGateway, Rest{term_});
  return true;
}

// Its next keepalive is a plain one, which tells the primary.
void GatewayStream::end_rest() {
  traffic_at_keepalive_.reset();
  if (rest_ == RestState::kOffered) rest_ = RestState::kAwake;
}

bool GatewayStream::keeps_resting(Time now) {
  if (rest_ != RestState::kAsleep) return false;
  standby_check_.rest(network_, now);
  heard_ = waiting_since_ = served_ = now;
  if (!may_rest()) end_rest();
  if (traffic_at_keepalive_ && now < sent_ + kRestInterval) return true;
  rest_ = RestState::kAwake;
  if (unreleased_bytes() > 0) {
    sent_ = now;  // that input says as much as a keepalive
  } else {
    sent_ = {};
    heard_ -= kLastBeatsAge;
  }
  return false;
}

}  // namespace ccr::protocol
