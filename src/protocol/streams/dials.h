// Follows a guest's dials, to say which of them count against their gateway, and so move the route on.
//
// The route is chosen before the next destination is known. If every failure moved it, a guest that tries
// several destinations in turn could get the wrong gateway for each, for ever. So a failure that follows one
// at another destination counts only half of the time.
#pragma once

#include <map>

#include "base/event.h"

namespace ccr::protocol {

class Dials {
 public:
  // Both return whether the event counts against its gateway. The offsets are in that gateway's output: where
  // the event begins, and how much is released.
  bool on_output(const Event& event, uint64_t offset, uint64_t released);
  bool on_input(const Event& event);

 private:
  struct Pending {
    uint64_t destination = 0;  // its checksum, or 0 if an earlier primary saw it
    uint64_t offset = 0;
  };

  std::optional<Pending> take(ConnectionId connection);
  bool on_failure(ConnectionId connection, uint64_t destination);

  std::map<ConnectionId, Pending> pending_;
  std::optional<uint64_t> last_failed_destination_;
};

}  // namespace ccr::protocol
