// What a primary tells its gateways about reading their clients.
#pragma once

#include <cstdint>
#include <tuple>

#include "base/time.h"

namespace ccr::pacing {

// Between threads that sleep, a shorter tick costs more in wake-ups than it saves.
inline constexpr Duration kShortestTick = 250us;

// While requests come thick, a gateway reads them at this interval. `stamp` is the primary's clock.
struct Cadence {
  uint64_t stamp = 0;
  uint64_t period_ns = 0;  // 0 while the primary polls: a gateway that polls too reads them as they come

  auto fields() { return std::tie(stamp, period_ns); }
};

}  // namespace ccr::pacing
