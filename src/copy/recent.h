// A rate over the last second or so, for `ccr status`. It belongs to one thread.
#pragma once

#include "base/recent.h"

namespace ccr::copy {

// How fast a total grows.
class RecentRate {
 public:
  void sample(uint64_t total, Time now) {
    if (now - sampled_ < 1s) return;
    per_second_ = sampled_ == Time{} ? 0 : static_cast<double>(total - total_) / to_seconds(now - sampled_);
    total_ = total;
    sampled_ = now;
  }
  double per_second() const { return per_second_; }

 private:
  uint64_t total_ = 0;
  Time sampled_{};
  double per_second_ = 0;
};

}  // namespace ccr::copy
