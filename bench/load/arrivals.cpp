#include "bench/load/arrivals.h"

#include <limits>

namespace ccr::load {

Arrivals::Arrivals(const Settings& settings, const Timetable& timetable, Random random)
    : random_(random),
      origin_(timetable.measure_from()),
      next_seconds_(to_seconds(timetable.begin() - timetable.measure_from())) {
  for (const double at : settings.burst_at_seconds) {
    stretches_.push_back({at, settings.rate});
    stretches_.push_back({at + settings.burst_seconds, settings.rate * settings.burst_factor});
  }
  stretches_.push_back({std::numeric_limits<double>::infinity(), settings.rate});
  advance();
}

// A Poisson process has no memory, so a gap that crosses into the next stretch is drawn anew from there.
void Arrivals::advance() {
  for (;; ++stretch_) {
    const Stretch& stretch = stretches_[stretch_];
    const double due = next_seconds_ + random_.exponential(1 / stretch.rate);
    if (due < stretch.until_seconds) {
      next_seconds_ = due;
      return;
    }
    next_seconds_ = std::max(next_seconds_, stretch.until_seconds);
  }
}

}  // namespace ccr::load
