#include "protocol/link_gauge.h"

#include <algorithm>
#include <utility>

namespace ccr::protocol {
namespace {

constexpr Duration kPulseAfter = kIdleHeartbeatInterval + 10ms;
constexpr Duration kFullFor = 3s;    // TCP may still be backing off when the queue has long drained
constexpr Duration kQueuedFor = 1s;  // longer than a window takes to grow back
constexpr Duration kJammedFor = 2s;  // one entry can fill such a queue again, without warning
// If the link has just shrunk to a tenth, what was sent in this time is a queue ten times as long.
constexpr Duration kHoldWhenOverdue = 8ms;
constexpr Duration kUsualTime = 250ms;
// Once a queue has drained, every workload behind it must get to renew its lease before any fills it again.
constexpr Duration kQuietTime = 100ms;
constexpr uint64_t kGrowthDivisor = 4;  // a quarter each round trip, so that the next queue forms slowly

}  // namespace

void LinkGauge::on_sent(Time stamp) {
  if (std::exchange(sent_, stamp) <= acknowledged_) awaited_ = stamp;
}

void LinkGauge::on_ack(Time sent, Time now) {
  quickest_ = std::min(quickest_, now - sent);
  if (sent > acknowledged_) {
    const Duration covered = std::min(sent - acknowledged_, kHeartbeatInterval);
    usual_ += from_seconds(to_seconds(std::min(now - sent, kLease) - usual_) * to_seconds(covered) /
                           to_seconds(kUsualTime));
    awaited_ = std::max(awaited_, sent);
  }
  // A late one may only have waited for TCP to recover from a short cut.
  if (now - sent < kLease || is_full(now)) on_answer(sent, now);
  acknowledged_ = std::max(acknowledged_, sent);
}

bool LinkGauge::on_pulse(const Pulse& pulse, Time now) {
  if (pulse.kind == Pulse::Kind::kSwamped) {
    if (pulse.stamp <= swamped_stamp_) return false;
    swamped_stamp_ = pulse.stamp;
    full_until_ = now + kFullFor;
    return true;
  }
  const Time sent = time_of(pulse.stamp);
  if (sent <= echoed_ || sent > pulsed_) return false;
  echoed_ = sent;
  if (now - sent > quickest_ + kUsualDelay) {
    full_until_ = now + kFullFor;
    queued_until_ = now + kQueuedFor;
  }
  on_answer(sent, now);
  const Duration unanswered = now - acknowledged_;
  if (unanswered >= kDropQueuedAfter) return false;
  if (now < jammed_until_ && unanswered >= kJammedFor / 2) {
    // The links have not recovered from that queue yet.
    jammed_until_ = now + kJammedFor;
    full_until_ = now + kFullFor;
  }
  return is_jammed(now);
}

void LinkGauge::on_answer(Time sent, Time now) {
  if (sent < std::max(acknowledged_, echoed_)) return;
  seems_late_ = false;
  if (now - sent < kLease) {
    if (late_since_ && now < jammed_until_) quiet_until_ = now + kQuietTime;
    return late_since_.reset();
  }
  window_bytes_ = kLeastWindowBytes;
  late_since_ = late_since_.value_or(now);
  if (sent > *late_since_) jammed_until_ = now + kJammedFor;
}

void LinkGauge::on_stored(uint64_t bytes) {
  window_bytes_ = std::min<uint64_t>(window_bytes_ + bytes / kGrowthDivisor, kGiB);
}

void LinkGauge::on_queue_seen(Time now) {
  full_until_ = now + kFullFor;
  seems_late_ = true;
}

Time LinkGauge::pulse_due(Time now) const {
  if (now < jammed_until_) return pulsed_ + kQueuedPulseLasts * 3 / 4;
  return std::max(pulsed_ + kHeartbeatInterval, acknowledged_ + kPulseAfter);
}

Pulse LinkGauge::take_pulse(const Heartbeat& heartbeat, bool lease_lapsed, Time now) {
  pulsed_ = now;
  if (heartbeat.stuck) return {Pulse::Kind::kStuck, heartbeat.term, heartbeat.stamp};
  const bool queued = now < jammed_until_ || (is_late() && lease_lapsed);
  if (queued) reprieved_until_ = now + kQueuedPulseLasts;
  return {queued ? Pulse::Kind::kQueued : Pulse::Kind::kWell, heartbeat.term, heartbeat.stamp};
}

Duration LinkGauge::overdue(Time now) const {
  return sent_ <= acknowledged_ ? 0ns : std::max(0ns, now - awaited_ - 2 * usual_);
}

// While the lease has lapsed nothing can be released, and more entries would only lengthen the queue that
// the heartbeats stand in.
uint64_t LinkGauge::window_bytes(bool lease_lapsed, Time now) const {
  if (now < quiet_until_) return 0;
  if (!lease_lapsed) return overdue(now) < kHoldWhenOverdue ? window_bytes_ : kLeastWindowBytes;
  return is_late() ? 0 : kLeastWindowBytes;
}

}  // namespace ccr::protocol
