// Decides when a primary's guest closes epochs while nothing is short. It belongs to one thread.
#pragma once

#include "pacing/epochs.h"

namespace ccr::pacing {

class Pacer {
 public:
  explicit Pacer(Duration fixed_epoch) : fixed_epoch_(fixed_epoch) {}  // 0 unless epochs are fixed
  void set_fixed_epoch(Duration length) { fixed_epoch_ = length; }
  bool is_fixed() const { return fixed_epoch_ != 0ns; }

  // The first and the third are totals of this guest process.
  Pacing pacing(uint64_t epochs_closed, uint64_t epochs_in_flight, uint64_t faults, Time now);

 private:
  Duration fixed_epoch_;
  Time counted_{};
  uint64_t faults_ = 0;  // the guest's total, when last counted
  bool faulting_ = false;
};

}  // namespace ccr::pacing
