// The one place that deletes a host's stopgap logs (R11). It reports those that it keeps for the operator.
#pragma once

#include <mutex>

#include "control/messages.h"

namespace ccr::host {

class Copies;
struct Services;

class LogCustody {
 public:
  static constexpr Duration kTendInterval = 500ms;

  explicit LogCustody(Services& services) : services_(services) {}

  void tend(Copies& copies);                         // blocks; one thread at a time
  std::vector<control::UnusableCopy> passed_over();  // any thread

 private:
  void settle(protocol::WorkloadId workload, const protocol::Lookup& sealed);

  Services& services_;
  Time next_lookup_{};
  std::mutex mutex_;
  std::map<protocol::WorkloadId, control::UnusableCopy> passed_over_;
};

}  // namespace ccr::host
