// Bounds what one host writes to etcd about each workload, so that no workload's events can fill it. Events
// that differ only in their numbers share an allowance, so a flood of one kind leaves room for the rest.
// Any thread may call.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"

namespace ccr::copy {

class EventRation {
 public:
  // The text to write, which tells of any that were left out. Nothing if this one is.
  std::optional<std::string> admit(const std::string& workload, std::string text, Time now);

 private:
  // Each event puts off the time by which the allowance is whole again.
  struct Kind {
    Time whole_at{};
    uint64_t left_out = 0;
  };
  struct Workload {
    Time whole_at{};
    std::map<uint64_t, Kind> kinds;
  };

  void forget_idle(Time now);

  std::mutex mutex_;
  std::map<std::string, Workload> workloads_;
  Time next_sweep_{};
};

}  // namespace ccr::copy
