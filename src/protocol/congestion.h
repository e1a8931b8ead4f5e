// Tells from a primary's heartbeats how long they have lately stood in queues. A link that has just become
// full delivers in fits, and a gap of the usual length then says nothing about the primary.
#pragma once

#include <optional>

#include "base/time.h"

namespace ccr::protocol {

class Congestion {
 public:
  void on_heartbeat(Time sent, Time now);  // each by its own machine's clock

  Duration extra_patience() const;

 private:
  std::optional<Time> last_sent_;
  Time last_received_{};
  Duration delay_{};  // of the last heartbeat, beyond the quickest of late
  Duration peak_delay_{};
  Time peaked_{};
};

}  // namespace ccr::protocol
