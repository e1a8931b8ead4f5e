// Brings an empty market to the state of a busy day's middle, through the code that serves requests.
#pragma once

#include "guests/matcher/market.h"
#include "guests/matcher/options.h"

namespace ccr::matcher {

inline constexpr Price kHighestPrefillBuy = 10 * fix::kPriceScale;
inline constexpr Price kLowestPrefillSell = 1000 * fix::kPriceScale;

// Throws std::bad_alloc if the heap is too small.
void prefill(const Options& options, Market& market, Sessions& sessions, History& history, int64_t now_ms);

}  // namespace ccr::matcher
