// Whether a workload competes for cores or for disks. Sound replicas are then late at times, and far later
// than is usual for them, so lateness alone shows no fault (L1). journal/contention.md has the measurements.
#pragma once

#include <optional>

#include "protocol/replication/log.h"

namespace ccr::protocol {

class Contention {
 public:
  void on_cores(bool are_short, bool is_surge, Time now);  // the primary's
  // The standby holds the log through `received`, and the quicker witness through `stored`.
  void on_disks(const Log& log, Index stored, Index received, Time now);

  bool may_witness_wait_for_core() const;
  bool is_crowded_surge() const { return is_crowded_surge_; }
  bool are_disks_busy(Time now) const { return now < disks_busy_until_; }

 private:
  Time sampled_{};
  Duration short_for_{};  // less a part of the time since
  bool is_crowded_surge_ = false;

  Index stored_ = 0;
  std::optional<Time> disks_late_at_;
  Time disks_busy_until_{};
};

}  // namespace ccr::protocol
