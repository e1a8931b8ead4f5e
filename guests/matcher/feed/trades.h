// The matcher's market data: a datagram for each trade. It keeps nothing in the heap, so it lies apart from
// the headers that name the heap's layout.
#pragma once

#include "guests/matcher/order.h"

namespace ccr::matcher {

// Set by --publish-trades.
inline bool publishes_trades = false;

void publish_trade(Symbol symbol, Quantity quantity, Price price);

}  // namespace ccr::matcher
