// When a replica repeats its last acknowledgement unasked. To a primary, a link that has just collapsed looks
// like a cut for longer than L1 waits, since its questions stand behind its entries. But the way back is
// still clear. So a replica whose steady stream of entries has stopped dead says that it is there, and has
// stored all that reached it. Its primary then slows the guest, and does not run ahead without it.
#pragma once

#include "protocol/timing.h"

namespace ccr::protocol {

class DuplicateAcks {
 public:
  void on_entry(Time now);
  bool take(Time now);  // one, if it is due
  Time due() const { return due_; }

 private:
  Time arrived_{};
  Duration usual_gap_ = 2 * kHeartbeatInterval;
  Time due_ = Time::max();
};

}  // namespace ccr::protocol
