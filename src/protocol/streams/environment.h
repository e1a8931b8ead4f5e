// What a primary asks of its guest. The rules of protocol/environment.h apply.
#pragma once

#include "protocol/record/record.h"

namespace ccr::protocol {

class GuestEnvironment {
 public:
  virtual ~GuestEnvironment() = default;

  // A primary's guest. It runs on the image once all that was given to apply is in it. When the primary is
  // stopping, pass on its last chunks, and then call on_guest_stopped.
  virtual void run_guest() = 0;
  virtual bool push_event(const Event& event) = 0;  // false if there is no room now
  // Nothing if it cannot tell yet. While the guest runs, the list may be out of date or lack some.
  virtual std::optional<std::vector<ConnectionId>> open_connections() { return std::vector<ConnectionId>(); }
  // Datagrams that it has taken are yet to leave, for a destination that takes any.
  virtual bool is_publishing(Time /*now*/) { return false; }
};

}  // namespace ccr::protocol
