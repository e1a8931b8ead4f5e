// Whether etcd takes this process's writes, and whose turn it is to find out. Any thread may call.
#pragma once

#include <mutex>

#include "base/error.h"
#include "base/time.h"

namespace ccr::directory {

class WriteProof {
 public:
  static constexpr Duration kInterval = 2s;

  // If true, the caller must try a write and report(). One caller in each interval gets that.
  bool claim(Time now) {
    const std::lock_guard lock(mutex_);
    if (now < due_) return false;
    due_ = Time::max();
    claimed_at_ = now;
    return true;
  }

  // While no member answers, another try costs etcd nothing, and the end of that must show at once.
  void report(Result<> outcome) {
    const std::lock_guard lock(mutex_);
    due_ = claimed_at_ + (!outcome && outcome.error().code == EHOSTUNREACH ? 0s : kInterval);
    verdict_ = std::move(outcome);
  }

  Result<> verdict() const {
    const std::lock_guard lock(mutex_);
    return verdict_;
  }

 private:
  mutable std::mutex mutex_;
  Time due_{};
  Time claimed_at_{};
  Result<> verdict_;
};

}  // namespace ccr::directory
