#include "protocol/liveness/link_gauge.h"

#include <algorithm>
#include <utility>

namespace ccr::protocol {
namespace {

// If the link has just shrunk to a tenth, what was sent in this time is a queue ten times as long.
constexpr Duration kPulseInterval = 8ms;
constexpr Duration kLongQueue = 35ms;
constexpr Duration kQueuedFor = 1s;  // longer than a window takes to grow back
constexpr Duration kUsualTime = 250ms;
// Once a queue has drained, every workload behind it must get to renew its lease before any fills it again.
constexpr Duration kQuietTime = 100ms;
constexpr uint64_t kGrowthDivisor = 4;  // a quarter each round trip, so that the next queue forms slowly

}  // namespace

void LinkGauge::on_sent(Time stamp) {
  if (std::exchange(sent_, stamp) <= acknowledged_) awaited_ = stamp;
}

// A late one shows no queue: the replica may have stalled, or TCP recovered from a short cut.
void LinkGauge::on_ack(Time sent, Time now) {
  latest_ = now - sent;
  quickest_ = std::min(quickest_, latest_);
  if (sent <= acknowledged_) return;
  const Duration covered = std::min(sent - acknowledged_, kHeartbeatInterval);
  usual_ += from_seconds(to_seconds(std::min(now - sent, kLease) - usual_) * to_seconds(covered) /
                         to_seconds(kUsualTime));
  awaited_ = std::max(awaited_, sent);
  acknowledged_ = sent;
  if (now - sent < kLease) on_punctual(now);
}

bool LinkGauge::on_pulse(const Pulse& pulse) {
  const Time arrived = pulse.arrived;
  if (pulse.kind == Pulse::Kind::kSwamped) {
    if (pulse.stamp <= swamped_stamp_) return false;
    swamped_stamp_ = pulse.stamp;
    strain_.renew(arrived);
  } else {
    const Time sent = time_of(pulse.stamp);
    if (sent <= std::max(echoed_, acknowledged_) || sent > pulsed_) return false;
    echoed_ = sent;
    if (arrived - sent > quickest_ + kLongQueue) queued_until_ = arrived + kQueuedFor;
    strain_.on_carried(0, arrived - sent - quickest_);
    arrived - sent < kLease ? on_punctual(arrived) : on_late(arrived);
    is_narrow_ |= arrived - sent >= kLongestJam;
  }
  return is_strained() && arrived - acknowledged_ < kDropStrainedAfter;
}

void LinkGauge::on_punctual(Time now) {
  if (std::exchange(is_late_, false) && is_narrow_) quiet_until_ = now + kQuietTime;
}

void LinkGauge::on_late(Time now) {
  strain_.renew(now);
  if (!std::exchange(is_late_, true)) is_narrow_ = window_bytes_ < kProvingBytes;
  window_bytes_ = kLeastWindowBytes;
}

void LinkGauge::on_stored(uint64_t bytes) {
  strain_.on_carried(bytes, latest_ - quickest_);
  window_bytes_ = std::min<uint64_t>(window_bytes_ + bytes / kGrowthDivisor, kGiB);
}

// A queue that grows spreads pulses apart, so the first ones follow closely. On a link that is known to be in
// trouble they would only take the room of entries.
Time LinkGauge::pulse_due(bool awaits_entries) const {
  const bool is_calm = !is_strained() && acknowledged_ > lapsed_ + kStrainFor;
  const Time idle = acknowledged_ + kIdleHeartbeatInterval;
  const Time overdue = awaits_entries && is_calm ? std::min(expected(), idle) : idle;
  const Duration interval = is_calm ? kPulseInterval : (is_strained() ? 3 : 1) * kHeartbeatInterval;
  return std::max(overdue + kPulseInterval, pulsed_ + interval);
}

Pulse LinkGauge::take_pulse(const Heartbeat& heartbeat, bool lease_lapsed, Time now) {
  pulsed_ = now;
  if (lease_lapsed) lapsed_ = now;
  if (heartbeat.stuck) return {Pulse::Kind::kStuck, heartbeat.term, heartbeat.stamp};
  const bool queued = is_strained() && lease_lapsed;
  return {queued ? Pulse::Kind::kQueued : Pulse::Kind::kWell, heartbeat.term, heartbeat.stamp};
}

Time LinkGauge::expected() const { return sent_ <= acknowledged_ ? Time::max() : awaited_ + 2 * usual_; }

// While the lease has lapsed nothing can be released, and more entries would only lengthen the queue that
// the heartbeats stand in.
uint64_t LinkGauge::window_bytes(bool lease_lapsed, Time now) const {
  if (now < quiet_until_) return 0;
  if (!lease_lapsed) return now - kPulseInterval < expected() ? window_bytes_ : kLeastWindowBytes;
  return is_late_ ? 0 : kLeastWindowBytes;
}

}  // namespace ccr::protocol
