// How the client shares the machine with what it measures. It follows from the settings and the number of
// cores alone, so two builds of a server meet the same client. journal/load-client.md has the figures.
#pragma once

#include "base/time.h"
#include "bench/load/settings.h"

namespace ccr::load {

class Cadence {
 public:
  // The settings outlive this.
  Cadence(const Settings& settings, size_t cores);

  size_t threads() const { return threads_; }
  // Whether a thread stays on its core between requests, and sends each one the moment that it is due.
  bool spins() const { return spins_; }
  // If it does not: how often it sends and reads, at that offset from the end of the warm-up.
  Duration interval(Duration offset) const;

 private:
  const Settings& settings_;
  bool spins_;
  size_t threads_;
};

}  // namespace ccr::load
