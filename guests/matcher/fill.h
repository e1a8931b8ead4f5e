// All that it takes to report one side of a trade again. KeptFills owns it.
#pragma once

#include "guests/matcher/order.h"

namespace ccr::matcher {

struct Fill {
  static constexpr uint64_t kWaiting = UINT64_MAX;  // for a number, under which it is to come again

  Fill* next = nullptr;  // in its session's queue
  Order* order = nullptr;
  uint64_t exec_id = 0;
  Price price = 0;
  Quantity quantity = 0;
  bool sent = false;   // under its present number, and nothing since suggests that it went unread
  bool again = false;  // it has had another number, so it goes with PossResend
  Standing after{};
  uint64_t sequence =
      0;  // or kWaiting in a saved state. One that waits keeps its old fields until it has a new number.
  int64_t time_ms = 0;
  Name name;  // the order's ClOrdID at the time
};

struct FillQueue {
  // Those that have a number, in its order.
  Fill* oldest = nullptr;
  Fill* newest = nullptr;
  Fill* passed = nullptr;  // where the last search stopped, or null

  Fill* last_waiting = nullptr;  // of a ring, in which the first follows it
  uint64_t size = 0;             // of both kinds
};

}  // namespace ccr::matcher
