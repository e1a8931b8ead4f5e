// All that it takes to report one side of a trade again. KeptFills owns it.
#pragma once

#include "guests/matcher/order.h"

namespace ccr::matcher {

struct Fill {
  static constexpr uint64_t kWaiting = UINT64_MAX;  // for a number, under which it is to come again

  enum class Sent : uint8_t { kNo, kAtOnce, kInResend };

  Fill* next = nullptr;  // in its session's queue
  Order* order = nullptr;
  uint64_t exec_id = 0;
  Price price = 0;
  Quantity quantity = 0;
  Sent sent = Sent::kNo;     // under its present number. KeptFills::is_trusted says whether that counts.
  bool again = false;        // it has had another number, so it goes with PossResend
  bool marks_doubt = false;  // only the oldest in a queue does
  Standing after{};
  uint64_t sequence =
      0;  // or kWaiting in a saved state. One that waits keeps its old fields until it has a new number.
  int64_t time_ms = 0;
  Name name;  // the order's ClOrdID at the time

  // These come last, so that most fills never write their line. Both are moments, told by the session's next
  // number.
  uint64_t resent_at = 0;      // only if kInResend
  uint64_t doubted_until = 0;  // only if `marks_doubt`: what was sent by then may have gone unread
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
