// Decides when a primary's guest closes epochs while nothing is short. It belongs to one thread.
#pragma once

#include "channel/guest_process.h"
#include "protocol/primary.h"

namespace ccr::host {

class Pacer {
 public:
  explicit Pacer(const protocol::Spec& spec) : fixed_epoch_(spec.fixed_epoch_ns) {}

  channel::Pacing pacing(protocol::Primary& primary, uint64_t epochs_closed, uint64_t faults, Time now);

 private:
  Duration fixed_epoch_;
  Time counted_{};
  uint64_t faults_ = 0;  // the guest's total, when last counted
  bool faulting_ = false;
};

}  // namespace ccr::host
