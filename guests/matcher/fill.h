// All that it takes to report one side of a trade again. KeptFills owns it.
#pragma once

#include "guests/matcher/history.h"
#include "guests/matcher/order.h"

namespace ccr::matcher {

struct Fill {
  Fill* next = nullptr;  // in its session's queue
  Order* order = nullptr;
  uint64_t exec_id = 0;
  Price price = 0;
  Quantity quantity = 0;
  bool sent = false;   // on some connection, under its present number
  bool again = false;  // it has had another number, so it goes with PossResend
  Standing after{};
  uint64_t sequence = 0;  // a saved state of version 1 may have 0, after a reset amid a connection
  int64_t time_ms = 0;
  History::Position position = 0;
  Name name;  // the order's ClOrdID at the time
};

// By number.
struct FillQueue {
  Fill* oldest = nullptr;
  Fill* newest = nullptr;
  Fill* passed = nullptr;  // where the last search stopped, or null
};

}  // namespace ccr::matcher
