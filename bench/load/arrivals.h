// When one server's requests are due: a Poisson process whose rate rises during bursts.
// The times follow from the seed alone, whatever the server does.
#pragma once

#include <vector>

#include "bench/load/random.h"
#include "bench/load/settings.h"
#include "bench/load/timetable.h"

namespace ccr::load {

class Arrivals {
 public:
  Arrivals(const Settings& settings, const Timetable& timetable, Random random);

  Time next() const { return origin_ + from_seconds(next_seconds_); }
  void advance();

 private:
  struct Stretch {
    double until_seconds;
    double rate;
  };

  Random random_;
  Time origin_;
  std::vector<Stretch> stretches_;  // the last never ends
  size_t stretch_ = 0;
  double next_seconds_;
};

}  // namespace ccr::load
