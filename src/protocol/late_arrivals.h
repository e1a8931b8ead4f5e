// When heartbeats last reached one host too late for a lease, whichever of its copies they were for. A burst
// of one workload can fill a link's queue before another has anything in it to show that. Any thread may
// call.
#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <string>

#include "protocol/timing.h"

namespace ccr::protocol {

class LateArrivals {
 public:
  void add(const std::string& from_host, Time now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(last_, [&](const auto& one) { return now - one.second >= kRecent; });
    last_[from_host] = now;
  }
  bool any(Time now) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(last_, [&](const auto& one) { return now - one.second < kRecent; });
  }
  bool any_from(const std::string& host, Time now) const {
    const std::lock_guard lock(mutex_);
    const auto found = last_.find(host);
    return found != last_.end() && now - found->second < kRecent;
  }

 private:
  static constexpr Duration kRecent = kTakeOverAfter;

  mutable std::mutex mutex_;
  std::map<std::string, Time> last_;
};

}  // namespace ccr::protocol
