// When a standby need not give a silent primary all of kTakeOverAfter. A copy's thread may be late for many
// reasons, so the standby knocks at the primary's host, which answers from a thread that does nothing else.
// If that is silent too, and so are the host's other primaries, the standby only outwaits the longest stall
// that a sound machine has without warning, and the longest gap that it has lately seen.
//
// Only a workload that releases something is tested, so an idle one costs nothing and keeps the full time.
#pragma once

#include "protocol/record/record_keeper.h"

namespace ccr::protocol {

class Knocker {
 public:
  explicit Knocker(const Context& context) : context_(context) {}

  // A `gap` is the primary's silence, without this copy's own stalls.
  void on_heartbeat(const Heartbeat& heartbeat, Duration gap, Time now);
  void on_answer(bool is_sound, Time now);  // its machine, by its own word
  void on_new_term();
  Time tick(Duration gap, Time now);  // returns when the next is due

  // How long this silence may last, if the witness agrees. At most kTakeOverAfter.
  Duration patience() const;

 private:
  void knock(Time now);

  Context context_;
  Duration longest_gap_{};  // it fades
  Index released_ = 0;
  Time knocked_{};
  Time shared_{};  // the last heartbeat that this host's other copies were told of
  std::optional<Time> answered_;
  bool is_telling_ = false;  // knocks got through before this silence, and none has in it
  int unanswered_ = 0;       // in this silence; counted, so that a stall of this copy proves nothing
};

}  // namespace ccr::protocol
