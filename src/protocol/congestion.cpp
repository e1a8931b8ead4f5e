#include "protocol/congestion.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kRememberFor = 2s;
// A primary that is cut off one way repeats packets too, and its failover must stay well within a second.
constexpr Duration kLongestPatience = 600ms;
constexpr Duration kLongestStuckPatience = 400ms;  // kDeafAfter has passed before it says so
constexpr Duration kHopelessDelay = 300ms;  // with the patience after it, no failover could be quick any more
constexpr int kGrowth = 10;  // from one heartbeat to the next, on a link that has a tenth of the need

}  // namespace

void Congestion::on_heartbeat(const Heartbeat& heartbeat, Time now) {
  stuck_ = heartbeat.stuck;
  packets_.reset();
  still_sends_ = false;

  const Time sent = time_of(heartbeat.stamp);
  if (last_sent_ && sent <= *last_sent_) return;  // a quicker lane has brought later news
  const Duration sent_apart = sent - last_sent_.value_or(sent);
  const Duration received_apart = last_sent_ ? now - last_received_ : 0ns;
  last_sent_ = sent;
  last_received_ = now;
  // The two clocks' rates may differ by a tenth.
  delay_ = std::max(0ns, delay_ + received_apart - sent_apart - sent_apart / 10);
  if (!is_late()) punctual_ = sent;
  if (delay_ < peak_delay_ && now - peaked_ < kRememberFor) return;
  peak_delay_ = delay_;
  peaked_ = now;
}

void Congestion::on_queued_pulse(uint64_t stamp, Time now) {
  reprieved_until_ = time_of(stamp) + kQueuedPulseLasts;
  on_queue_seen(now);
}

void Congestion::on_queue_seen(Time now) {
  peak_delay_ = std::max(peak_delay_, kLeaseOutwait);
  peaked_ = now;
}

bool Congestion::on_silence(uint64_t arrived_packets) {
  const bool more = !stuck_ && packets_ && arrived_packets > *packets_;
  packets_ = arrived_packets;
  still_sends_ |= more;
  return more;
}

Duration Congestion::patience() const {
  const Duration longest = stuck_ ? kLongestStuckPatience : kLongestPatience;
  if (still_sends_) return longest;
  return std::clamp(kTakeOverAfter + kGrowth * (peak_delay_ - kUsualDelay), kTakeOverAfter, longest);
}

// One late message is not enough: a primary may send it while `protected` and then freeze, and its machine
// deliver it after a loss.
Duration Congestion::reprieve() const {
  if (!last_sent_) return 0ns;
  const bool had_no_lease = *last_sent_ >= punctual_ + kLease;
  return had_no_lease || delay_ >= kHopelessDelay || *last_sent_ < reprieved_until_ ? kReprieve : 0ns;
}

}  // namespace ccr::protocol
