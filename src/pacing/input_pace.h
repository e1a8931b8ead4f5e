// How fast a primary has lately taken its input, as its standby sees it. Pure; one thread.
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace ccr::pacing {

class InputPace {
 public:
  // About ten times a second. The silence before a takeover counts for nothing.
  void sample(uint64_t consumed_bytes, Time now) {
    const uint64_t before = std::exchange(consumed_bytes_, consumed_bytes);
    if (consumed_bytes <= before) return;
    const Time since = std::exchange(grew_at_, now);
    if (since == Time{} || now <= since) return;
    const double rate = static_cast<double>(consumed_bytes - before) / to_seconds(now - since);
    bytes_per_second_ = (bytes_per_second_ + rate) / 2;
  }

  double bytes_per_second() const { return bytes_per_second_; }  // 0 if it is unknown

 private:
  uint64_t consumed_bytes_ = 0;
  Time grew_at_{};
  double bytes_per_second_ = 0;
};

}  // namespace ccr::pacing
