// Time in the layer, and the many alarms that share the guest's one timer. A moment is a Unix time of the
// guest's clock, which means the same after a failover.
#pragma once

#include <ccr/guest.h>
#include <sys/time.h>

#include <algorithm>
#include <ctime>

#include "base/time.h"

namespace ccr::posix {

using Moment = Duration;
inline constexpr Moment kAtOnce{0}, kNever = Moment::max();

inline Moment now() { return Moment(ccr_now_ns()); }
inline Moment after(Duration length) { return length <= 0ns ? kAtOnce : now() + length; }
inline Duration until(Moment moment) { return std::max(moment - now(), 0ns); }

inline bool is_valid(const timespec& time) {
  return time.tv_sec >= 0 && time.tv_nsec >= 0 && time.tv_nsec < std::nano::den;
}
// At most 150 years, so that a moment and a length can be added.
inline Duration length_of(const timespec& time) {
  return std::min<std::chrono::seconds>(1s * time.tv_sec, std::chrono::years(150)) + Duration(time.tv_nsec);
}
inline timespec as_timespec(const timeval& time) { return {time.tv_sec, time.tv_usec * 1000}; }
inline timespec as_timespec(Duration length) { return {length / 1s, (length % 1s).count()}; }
inline timeval as_timeval(Duration length) { return {length / 1s, length % 1s / 1us}; }

class Alarm {
 public:
  Alarm() = default;
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  void set(Moment due);  // kNever for none
  Moment due() const { return due_; }

 protected:
  ~Alarm() { set(kNever); }

 private:
  friend void ring_alarms_until(Moment time);

  virtual void ring(Moment due) = 0;  // it is no longer set
  void settle(size_t place);

  Moment due_ = kNever;
  size_t place_ = 0;  // in the heap of those that are set
};

// If the guest's timer has run out, or `ccr recover` has cancelled it.
void ring_due_alarms();
void ring_alarms_until(Moment time);  // whatever the timer says
Moment next_alarm();
void want_timer(Moment due);  // no later than that

}  // namespace ccr::posix
