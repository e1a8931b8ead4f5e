// The moments of a run, the same for every server, and how monotonic time maps to the wall clock.
#pragma once

#include <atomic>

#include "base/time.h"
#include "bench/load/settings.h"

namespace ccr::load {

// Fixed at its first use, so that a step of the wall clock disturbs no run.
inline Time unix_epoch() {
  static const Time epoch = Clock::now() - std::chrono::system_clock::now().time_since_epoch();
  return epoch;
}

class Timetable {
 public:
  // Called once, before the threads that trade are started.
  void start(Time begin, const Settings& settings) {
    begin_ = begin;
    measure_from_ = begin + from_seconds(settings.warm_up_seconds);
    end_by(measure_from_ + from_seconds(settings.seconds));
  }

  // Any thread may call this, and so may a signal handler.
  void end_by(Time time) {
    for (Time end = end_; time < end && !end_.compare_exchange_weak(end, time);) {
    }
  }

  Time begin() const { return begin_; }  // of the warm-up
  Time measure_from() const { return measure_from_; }
  Time end() const { return end_; }

 private:
  Time begin_;
  Time measure_from_;
  std::atomic<Time> end_{Time::max()};
};

}  // namespace ccr::load
