// How hard a guest works, from its own counters. No I/O; one thread, which samples several times a second.
#pragma once

#include "base/recent.h"
#include "channel/guest_process.h"

namespace ccr::copy {

class GuestLoad {
 public:
  void sample(const channel::GuestCounters& counters, Time now);

  double busy_share() const { return busy_share_; }  // of about the last second
  Duration longest_callback(Time now) const { return longest_.get(now); }
  Duration running_callback() const { return running_; }  // at least this long; 0 for a short one

 private:
  channel::GuestCounters last_;
  Time sampled_{};
  Duration running_{};
  double busy_share_ = 0;
  RecentPeak longest_{5s};
};

}  // namespace ccr::copy
