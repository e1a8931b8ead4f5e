// The one rule that tells a slow peer from a dead one: a pulse that is later than the lease strains its path
// for kStrainFor, and silence counts only from the end of that. A strained path is never `protected`.
#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "protocol/timing.h"

namespace ccr::protocol {

inline constexpr uint64_t kProvingBytes = 256 * kKiB;  // no narrow link carries so much without delay
inline constexpr Duration kLongestJam = 250ms;         // that may have been only a stall

class Strain {
 public:
  void renew(Time now) {
    if (now - renewed_ >= kStrainFor) began_ = now;
    renewed_ = now;
    until_ = now + kStrainFor;
    prompt_bytes_ = 0;
  }
  // A single jam was only a stall, if the path then proves quick.
  void on_carried(uint64_t bytes, Duration delay) {
    prompt_bytes_ = delay < kUsualDelay ? prompt_bytes_ + bytes : 0;
    if (prompt_bytes_ >= kProvingBytes && renewed_ - began_ < kLongestJam) until_ = {};
  }
  bool lasts_at(Time time) const { return time < until_; }
  // Negative at first. Only the peer's own word can put it off by more than kStrainFor.
  Duration silence(Time heard, Time now) const { return now - std::clamp(until_, heard, heard + kStrainFor); }

 private:
  Time began_{};
  Time renewed_ = Time() - kStrainFor;
  Time until_{};
  uint64_t prompt_bytes_ = 0;  // in a row
};

// How much longer than the quickest of late a message took, by its stamp on the sender's clock.
class OneWayDelay {
 public:
  // False if a quicker lane has brought later news, or it has no stamp.
  bool on_message(Time sent, Time now) {
    if (sent <= latest_) return false;
    // The two clocks' rates may differ by a tenth, and the sender's may have stood still.
    const Duration drift = (sent - latest_) / 10;
    least_ = std::clamp(least_ ? *least_ + drift : now - sent, now - sent - kStrainFor, now - sent);
    latest_ = sent;
    return true;
  }
  void forgive(Duration stall) {
    if (least_) *least_ += stall;  // until a message is punctual again
  }
  Duration of(Time sent, Time arrived) const {
    return least_ ? std::max(0ns, arrived - sent - *least_) : 0ns;
  }

 private:
  std::optional<Duration> least_;  // with the difference between the clocks
  Time latest_{};
};

}  // namespace ccr::protocol
