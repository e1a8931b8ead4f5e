// The program's clocks. None goes back at a failover, since all are made of the guest's own.
#pragma once

#include <optional>

#include "posix/base/alarm.h"

namespace ccr::posix {

// When that clock showed 0. Nothing for one that counts CPU time, or does not exist.
std::optional<Moment> origin_of(clockid_t clock);

Duration read_process_time();

inline bool tells_time(clockid_t clock) {
  return clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID;
}

// An alarm as timer_settime and its kin see it.
class IntervalTimer : Alarm {
 public:
  explicit IntervalTimer(clockid_t clock) : clock_(clock) {}

  itimerspec setting() const;
  long change(const itimerspec& wish, bool is_absolute, itimerspec* former);
  void catch_up(Moment time);  // rings at once if it is due, and not only between turns

 protected:
  ~IntervalTimer() = default;

 private:
  virtual void expire(uint64_t times) = 0;
  void ring(Moment due) final;

  clockid_t clock_;
  Duration interval_{};
};

}  // namespace ccr::posix
