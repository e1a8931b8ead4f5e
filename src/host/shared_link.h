// The link over which a host's replicas receive, and the credit that each gets. Any thread may call.
#pragma once

#include <atomic>

#include "protocol/record.h"

namespace ccr::host {

class SharedLink {
 public:
  void on_entry(size_t bytes) { received_bytes_ += bytes; }
  uint64_t window_bytes() const { return kMiB; }
  size_t grant_resync(size_t bytes) {
    received_bytes_ += bytes;
    return 4 * kMiB;
  }
  uint64_t received_bytes() const { return received_bytes_; }

 private:
  std::atomic<uint64_t> received_bytes_ = 0;
};

}  // namespace ccr::host
