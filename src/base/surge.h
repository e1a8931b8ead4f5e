// Whether this process's traffic has just jumped, so that housekeeping had better wait. Any thread may call.
//
// A surge begins about 8 ms after the jump, and ends 40 ms after the traffic has fallen back. A lasting rise
// stops being one within about a second. But surges may follow each other, so whoever waits needs a bound.
#pragma once

#include <atomic>

#include "base/time.h"

namespace ccr {

inline std::atomic<Time> surge_end{};

inline bool is_surge(Time now) { return now < surge_end.load(std::memory_order_relaxed); }
inline bool is_surge_or_its_drain(Time now) { return is_surge(now - 200ms); }
inline void note_surge_until(Time until) { surge_end.store(until, std::memory_order_relaxed); }

}  // namespace ccr
