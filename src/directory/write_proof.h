// Whether etcd takes this process's writes, and whose turn it is to find out. Any thread may call.
#pragma once

#include <mutex>

#include "base/error.h"
#include "base/time.h"

namespace ccr::directory {

class WriteProof {
 public:
  static constexpr Duration kInterval = 2s;
  static constexpr Duration kIntervalIfRefused = 400ms;  // a takeover waits for the end of that to show
  static constexpr Duration kSlow = 650ms;               // for a failover's swap

  // If true, the caller must try a write and report(). One caller in each interval gets that, or while
  // all is well, in each interval and `slack`.
  bool claim(Time now, Duration slack = {}) {
    const std::lock_guard lock(mutex_);
    if (now - (verdict_ && !is_slow_ && due_ != Time() ? slack : 0ns) < due_) return false;
    due_ = Time::max();
    claimed_at_ = now;
    return true;
  }

  // While no member answers, another try costs etcd nothing, and the end of that must show at once. So must
  // the end of slow writes.
  void report(Result<> outcome, Time now) {
    const std::lock_guard lock(mutex_);
    is_slow_ = outcome && now - claimed_at_ >= kSlow;
    due_ = claimed_at_;
    if (outcome && !is_slow_) due_ += kInterval;
    if (!outcome && outcome.error().code != EHOSTUNREACH) due_ += kIntervalIfRefused;
    verdict_ = std::move(outcome);
  }

  Result<> verdict() const {
    const std::lock_guard lock(mutex_);
    return verdict_;
  }

  bool is_slow() const {
    const std::lock_guard lock(mutex_);
    return is_slow_;
  }

 private:
  mutable std::mutex mutex_;
  Time due_{};
  Time claimed_at_{};
  Result<> verdict_;
  bool is_slow_ = false;  // the last write
};

}  // namespace ccr::directory
