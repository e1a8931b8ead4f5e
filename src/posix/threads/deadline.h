// How long an epoch stays open for its loose ends. It depends on what the threads are doing and on who waits
// for the epoch, and never on the program's past. journal/dying-servers.md has the reasons.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

// Lasts for one epoch's wait, on the scheduler's stack.
class Deadline {
 public:
  Deadline();

  void update();  // before each turn, and before the questions below
  bool has_passed_for(const Thread& followed, bool owes_answer) const;
  bool has_passed_for_handoffs() const;
  bool has_passed_for_input() const;  // that has no answer, and no thread

 private:
  Moment end_of_work(const Thread& followed, bool owes_answer) const;
  bool has_passed_for_others(Moment next_ticks) const;

  Moment began_ = now();
  const Moment quiet_end_;  // for what other threads may do, while nobody waits
  Moment time_ = began_;
  Moment next_work_ = began_;
  int turns_ = 0;

  // These count from when the first reply, client or operator waited.
  Moment delays_since_ = kNever;
  Moment next_ticks_ = kNever;
  Moment input_seen_ = kAtOnce;
  bool would_time_out_a_client_ = false;
};

}  // namespace ccr::posix
