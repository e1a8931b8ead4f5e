// Threads that wait by spinning. Nothing says that a loop is a wait, so the scheduler guesses from how its
// turns end. A spinner's turns are short, and while all threads spin the guest closes no epoch, and mostly
// naps. A wrong guess costs time, and never state that anybody has seen. journal/spinning.md has the reasons.
#pragma once

#include <sys/ucontext.h>

#include "posix/threads/thread.h"

namespace ccr::posix {

// Lasts for one turn of a thread, on the scheduler's stack.
class TurnWatch {
 public:
  explicit TurnWatch(Thread& thread);
  TurnWatch(const TurnWatch&) = delete;
  TurnWatch& operator=(const TurnWatch&) = delete;
  ~TurnWatch();

 private:
  enum class Guess : uint8_t { kWorks, kWaits, kWatchesClock };
  Guess guess() const;

  Thread& thread_;
  uint64_t written_pages_ = 0;
  Duration began_{};  // or 0, for a thread that has only ever waited properly
};

void on_turn_over(bool is_preempted);  // in the handler of SIGALRM

void sample_vectors(const _libc_fpstate& state);  // in the handler of a signal that preempts

// For the current thread.
void sample_registers(const Registers& registers);                    // as it is preempted
enum class IdleCall : uint8_t { kClock = 1, kPoll = 4, kYield = 8 };  // by the microseconds that each excuses
inline void note_idle_call(IdleCall call) {
  scratch().idle_calls = std::min(scratch().idle_calls, INT32_MAX / 2) + static_cast<int>(call);
  if (call == IdleCall::kClock) scratch().clock_calls = std::min(scratch().clock_calls, INT32_MAX / 2) + 1;
}

// For callbacks.
inline void note_input() { scratch().idle_since = 0ns; }
Moment next_turn();  // of threads that still want to run
void end_timer_callback();

}  // namespace ccr::posix
