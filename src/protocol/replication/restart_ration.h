// Each restart of a guest costs etcd a swap, which it keeps for an hour or two, and a client may crash a
// guest at will. So after a burst, restarts are spaced out (R10). A Node owns one.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace ccr::protocol {

class RestartRation {
 public:
  Time take(Time now) {  // returns when the guest may run
    whole_at_ = std::clamp(whole_at_, now, now + kBurst * kSpacing) + kSpacing;
    return whole_at_ - kBurst * kSpacing;
  }

 private:
  static constexpr Duration kSpacing = 250ms;
  static constexpr int kBurst = 100;

  Time whole_at_ = Time::min();
};

}  // namespace ccr::protocol
