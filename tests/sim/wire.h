// One direction of a machine's link: a queue of bytes that drains at a rate, first come first served.
#pragma once

#include <deque>

#include "base/bytes.h"
#include "tests/sim/world.h"

namespace ccr::sim {

class Wire {
 public:
  explicit Wire(World& world) : world_(world) {}

  // Calls `passed` once the packet has left the queue, or `dropped` at once if there is no room.
  void carry(size_t bytes, Action passed, const Action& dropped);
  bool has_rate() const { return bytes_per_second != 0; }
  Duration delay() const { return time_for(queued_bytes_); }

  uint64_t bytes_per_second = 0;  // 0: there is never a queue
  uint64_t buffer_bytes = 16 * kMiB;

 private:
  Duration time_for(uint64_t bytes) const;
  void serve();

  World& world_;
  std::deque<std::pair<size_t, Action>> packets_;
  uint64_t queued_bytes_ = 0;
};

}  // namespace ccr::sim
