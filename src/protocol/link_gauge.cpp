#include "protocol/link_gauge.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kPulseAfter = kIdleHeartbeatInterval + 10ms;
// TCP may still be backing off when the queue has long drained.
constexpr Duration kFullFor = 3s;
// While the lease has lapsed nothing can be released, and more entries would only lengthen the queue that
// the heartbeats stand in.
constexpr uint64_t kLeastWindowBytes = 8 * kKiB;
constexpr uint64_t kGrowthDivisor = 4;  // a quarter each round trip, so that the next queue forms slowly

}  // namespace

void LinkGauge::on_ack(Time sent, Time now) {
  quickest_ = std::min(quickest_, now - sent);
  // A late one may only have waited for TCP to recover from a short cut.
  if (now - sent < kLease || is_full(now)) on_answer(sent, now);
  acknowledged_ = std::max(acknowledged_, sent);
}

bool LinkGauge::on_echo(Time sent, Time now) {
  if (sent <= echoed_ || sent > pulsed_) return false;
  echoed_ = sent;
  if (now - sent > quickest_ + kUsualDelay) full_until_ = now + kFullFor;
  on_answer(sent, now);
  return is_full(now);
}

void LinkGauge::on_answer(Time sent, Time now) {
  if (sent < std::max(acknowledged_, echoed_)) return;
  too_late_ = now - sent >= kLease;
  seems_late_ = false;
  if (too_late_) window_bytes_ = kLeastWindowBytes;
}

bool LinkGauge::on_swamped(uint64_t stamp, Time now) {
  if (stamp <= swamped_stamp_) return false;
  swamped_stamp_ = stamp;
  full_until_ = now + kFullFor;
  window_bytes_ = kLeastWindowBytes;
  return true;
}

void LinkGauge::on_queue_seen(Time now) {
  full_until_ = now + kFullFor;
  seems_late_ = true;
}

void LinkGauge::on_stored(uint64_t bytes) {
  window_bytes_ = std::min<uint64_t>(window_bytes_ + bytes / kGrowthDivisor, kGiB);
}

Time LinkGauge::pulse_due() const {
  return std::max(acknowledged_ + kPulseAfter, pulsed_ + kHeartbeatInterval);
}

void LinkGauge::on_pulse(bool says_queued, Time now) {
  pulsed_ = now;
  if (says_queued) reprieved_until_ = now + kQueuedPulseLasts;
}

Duration LinkGauge::patience(Duration usual) const {
  return too_late_ || seems_late_ ? usual + kReprieve : usual;
}

uint64_t LinkGauge::window_bytes(bool lease_lapsed) const {
  if (!lease_lapsed) return window_bytes_;
  return too_late_ || seems_late_ ? 0 : kLeastWindowBytes;
}

}  // namespace ccr::protocol
