// How large the checkpoints are at which a merge could end, by the primary's word. Pure; one thread.
#pragma once

#include <deque>

#include "protocol/replication/entry.h"

namespace ccr::witness {

class CheckpointSizes {
 public:
  // From that entry on, until the next call.
  void set(protocol::Index from, uint64_t bytes) {
    const uint64_t before = std::exchange(latest_, bytes);
    if (bytes >= before) return;
    while (!peaks_.empty() && peaks_.back().bytes <= before) peaks_.pop_back();
    peaks_.push_back({from, before});
  }

  // It forgets the others.
  uint64_t largest_after(protocol::Index merged) {
    while (!peaks_.empty() && peaks_.front().until <= merged) peaks_.pop_front();
    return std::max(latest_, peaks_.empty() ? 0 : peaks_.front().bytes);
  }

 private:
  struct Peak {
    protocol::Index until;
    uint64_t bytes;
  };
  std::deque<Peak> peaks_;  // each is smaller than the last
  uint64_t latest_ = 0;
};

}  // namespace ccr::witness
