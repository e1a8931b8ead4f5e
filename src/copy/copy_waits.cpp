// How a Copy keeps its WaitWatch and StateClock informed.
#include "copy/copy.h"

namespace ccr::copy {

void Copy::watch_waits(const protocol::Primary& primary, Time now) {
  const auto consumed = [&streams = primary.streams()](protocol::GatewayId id) -> uint64_t {
    const auto stream = streams.live().find(id);
    if (stream != streams.live().end()) return stream->second.consumed;
    return streams.is_retired(id) ? UINT64_MAX : 0;
  };
  if (tenure_.failover && primary.released() == 0) services_.repair_turns.on_takeover(member_.id, now);
  tenure_.waits.on_progress(primary.log().last().index, primary.released(), consumed, now);
  if (tenure_.states.is_due(now)) tenure_.states.on_state(primary.status(now).state, now);
  if (node_->rests()) tenure_.waits.on_rest(now);
  if (!tenure_.waits.is_due(now)) return;

  if (driver_) tenure_.load.sample(driver_->counters(), now);
  WaitWatch::Circumstances circumstances{
      .guest_busy_share = tenure_.load.busy_share(),
      .running_callback = tenure_.load.running_callback(),
      .restraint = driver_ ? driver_->throttled(now) : "",
      .paused_for_gateway = primary.gateways().output_backlogged(now) || primary.gateways().holds_input()};
  if (const protocol::Status status = primary.status(now);
      status.state == protocol::Status::State::kHolding) {
    circumstances.restraint = status.reason;
    circumstances.paused_for_gateway = false;  // its output is unconfirmed because it is held
  }
  if (now < upgrade_blamed_until_) circumstances.upgrade = upgrade_stage_;
  for (const std::string& event : tenure_.waits.look(circumstances, now)) note(event);
}

}  // namespace ccr::copy
