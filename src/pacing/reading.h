// Which ticks a gateway skips while its workload is short of cores and far behind. No I/O; one thread.
//
// Input would only join a queue then, so it is read in larger batches, and just after replies were written.
// Those carry the ACKs, and leave the sockets in the cache. journal/edge.md has the figures.
#pragma once

#include <optional>

#include "base/time.h"

namespace ccr::pacing {

class Reading {
 public:
  // When the oldest input that has no answer yet was read.
  void set_oldest(std::optional<Time> read_at) { oldest_ = read_at.value_or(Time::max()); }

  // Whether to read now. The caller does so if told to.
  bool at_tick(Duration period, Time now);
  bool with_replies(Duration period, Time now);

 private:
  bool is_behind(Duration period, Time now) const;

  Time oldest_ = Time::max();
  Time last_read_{};
  bool was_between_ticks_ = false;
};

}  // namespace ccr::pacing
