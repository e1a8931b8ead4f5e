// Spaces out the tests of all thin paths that end at one process, whichever end dialed. They may all cross
// one link. Pure; one thread.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace ccr::peers {

class ThinRounds {
 public:
  // A gentle train has the link for 100 to 200 ms, so all together take a sixth to a third of it.
  static constexpr Duration kSpacing = 600ms;

  // A round has ended. Returns the least rest before that path's next.
  Duration book(Time now) {
    booked_until_ = std::max(booked_until_, now) + kSpacing;
    return booked_until_ - now;
  }

 private:
  Time booked_until_{};
};

}  // namespace ccr::peers
