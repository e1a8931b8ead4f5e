// Notices that a flow of bytes has become much faster than it lately was. No I/O; one thread.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace ccr::pacing {

class SurgeMeter {
 public:
  bool add(size_t bytes, Time now);  // true if that has moved the end
  Time end() const { return end_; }
  double usual_rate() const { return usual_rate_; }

 private:
  double quick_rate_ = 0;  // bytes a second, as of `counted_`
  double usual_rate_ = 0;
  Time counted_{};
  Time end_{};
};

}  // namespace ccr::pacing
