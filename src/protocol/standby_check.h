// A gateway's running test that it could follow a failover (R9). While all is well nothing else uses its link
// to the standby, so a cut would show only once the primary had died.
#pragma once

#include "protocol/messages.h"

namespace ccr::protocol {

class StandbyCheck {
 public:
  Time tick(Network& network, const Record& record, Time now);  // returns when the next is due
  void on_answer(PeerId from);

  CopyId unreachable() const;  // the standby if it has long failed to answer, or else 0

 private:
  CopyId standby_ = 0;
  Time asked_{};
  uint64_t unanswered_ = 0;  // counted, not timed, so that a stall of this process proves nothing
};

}  // namespace ccr::protocol
