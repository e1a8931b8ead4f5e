// How long an epoch stays open for its loose ends. It depends on what the threads are doing and on who waits
// for the epoch, and never on the program's past. journal/dying-servers.md has the reasons.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

// Lasts for one epoch's wait, on the scheduler's stack.
class Deadline {
 public:
  Deadline();
  Deadline(const Deadline&) = delete;
  Deadline& operator=(const Deadline&) = delete;
  ~Deadline();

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
  std::optional<Duration> work_began_;  // of a spinner, by the process's time on the CPU

  // These count from when the first reply, client or operator waited.
  Moment delays_since_ = kNever;
  Moment next_ticks_ = kNever;
  Moment input_seen_ = kAtOnce;
};

}  // namespace ccr::posix
