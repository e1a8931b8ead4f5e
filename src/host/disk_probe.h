// Tests a host's disk with the write that a failover would make, and keeps Services::cannot_log_from. The
// write is on a worker, and there is only one at a time. Any thread may call.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>

#include "copy/services.h"

namespace ccr::host {

class DiskProbe {
 public:
  explicit DiskProbe(copy::Services& services) : services_(services) {}

  void start();  // does not block
  // Fails if the disk has stalled, so that a new copy goes elsewhere at once. An error of the disk passes.
  Result<> await_answer();

 private:
  void write(Time began);

  copy::Services& services_;
  std::mutex mutex_;
  std::condition_variable ended_;
  std::optional<Time> began_;  // the write under way
  Time ended_at_ = Time::min();
};

}  // namespace ccr::host
