// How much of its guest's work a primary's successor would have to do again, for R9. An epoch that no replica
// has whole runs again from its start, and a very large one takes a standby a while to apply.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "protocol/replication/entry.h"

namespace ccr::copy {

class Rework {
 public:
  // `is_working`: the guest is in a callback, or its chunks wait. Either way an epoch's end will follow.
  void on_look(bool is_working, Time now);
  void on_idle_turns(uint64_t total);  // a failover need not spin again for as long
  void on_entry(protocol::Index index, bool ends_epoch);
  void on_released(protocol::Index index, Time now);

  std::optional<std::string> why_slow(Time now) const;

 private:
  uint64_t idle_turns_ = 0;
  std::optional<Time> looked_;
  Duration worked_{};  // on the open epoch
  uint64_t entries_ = 0;
  // The ends of the last such epochs, or 0 once they are released.
  protocol::Index long_end_ = 0;
  protocol::Index large_end_ = 0;
  Time applying_until_{};
};

}  // namespace ccr::copy
