// The record by which a standby takes over (R4). If the primary's process is gone, so is its home witness,
// and a second swap would have to set that aside. One swap can do both, if the far witness already has every
// whole epoch that this standby has: those cover all that was released, and so make a floor (W2). The home
// witness may lack the last of them, so this host's stopgap log must have those too (W6).
//
// After a silence the home witness stays, since it may live, and be the only copy in reach later.
#pragma once

#include "protocol/replication/replica.h"

namespace ccr::protocol {

class Takeover {
 public:
  Takeover(const Context& context, Replica& replica) : context_(context), replica_(replica) {}

  void on_answer(PeerId from, const Answer& answer);
  Time tick(bool primary_may_be_gone, Time now);  // before the rest

  bool awaits_witness(Time now) const;
  void propose(bool primary_is_gone, Time now);  // needs RecordKeeper::can_propose
  // The primary may live behind a firewall, and must release nothing above the floor of that swap.
  bool forbids_acknowledging() const { return has_set_floor_ && context_.keeper.unsettled(); }

 private:
  const Member* home_witness() const;  // null unless replies could do without it
  bool far_witness_has_all() const;
  bool can_log() const;
  bool second_disk_has_all() const;
  Mark last_whole_epoch() const;

  Context context_;
  Replica& replica_;
  std::optional<Time> asking_since_;
  Time next_question_{};
  CopyId answerer_ = 0;
  Answer answer_;
  bool has_set_floor_ = false;
};

}  // namespace ccr::protocol
