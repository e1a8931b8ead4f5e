#include "protocol/congestion.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kUsualDelay = 25ms;  // a busy machine adds this much
constexpr Duration kRememberFor = 2s;
constexpr int kGrowth = 10;  // from one heartbeat to the next, on a link that has a tenth of the need

}  // namespace

void Congestion::on_heartbeat(Time sent, Time now) {
  if (last_sent_ && sent <= *last_sent_) return;  // a quicker lane has brought later news
  const Duration sent_apart = sent - last_sent_.value_or(sent);
  const Duration received_apart = last_sent_ ? now - last_received_ : 0ns;
  last_sent_ = sent;
  last_received_ = now;
  // The two clocks' rates may differ by a tenth.
  delay_ = std::max(0ns, delay_ + received_apart - sent_apart - sent_apart / 10);
  if (delay_ < peak_delay_ && now - peaked_ < kRememberFor) return;
  peak_delay_ = delay_;
  peaked_ = now;
}

Duration Congestion::extra_patience() const { return kGrowth * std::max(0ns, peak_delay_ - kUsualDelay); }

}  // namespace ccr::protocol
