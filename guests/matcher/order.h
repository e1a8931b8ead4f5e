// One order, from its entry until its slot is used again. OrderTable owns it.
#pragma once

#include <cstdint>

#include "guests/matcher/kept_route.h"
#include "guests/matcher/name.h"

namespace ccr::matcher {

struct Account;
struct Level;
struct Session;

// The enumerators are FIX's own characters.
enum class Side : char { kBuy = '1', kSell = '2' };
enum class OrderType : char { kMarket = '1', kLimit = '2' };
enum class TimeInForce : char { kDay = '0', kImmediateOrCancel = '3', kFillOrKill = '4' };
enum class OrderStatus : char {
  kNew = '0',
  kPartiallyFilled = '1',
  kFilled = '2',
  kCanceled = '4',
  kFormerName = '5',  // never sent
  kRejected = '8',
};

using Price = int64_t;  // in ten-thousandths
using Quantity = uint32_t;
using Symbol = uint32_t;

// What the trader asked for.
struct Terms {
  Price price = 0;  // 0 for a market order
  Quantity quantity = 0;
  Symbol symbol = 0;
  Side side = Side::kBuy;
  OrderType type = OrderType::kLimit;
  TimeInForce time_in_force = TimeInForce::kDay;

  bool can_rest() const { return type == OrderType::kLimit && time_in_force == TimeInForce::kDay; }
};

// What a report says of an order at one moment.
struct Standing {
  Terms terms;
  Price average_price = 0;
  Quantity filled = 0;
  Quantity leaves = 0;
  OrderStatus status = OrderStatus::kNew;
};

// A place in a circular queue. An order and its price level each have one.
struct QueueLink {
  QueueLink* previous = nullptr;
  QueueLink* next = nullptr;
};

struct alignas(64) Order : QueueLink {
  union {
    Level* level = nullptr;  // while it rests
    uint64_t done_at;        // once it is closed: how many were before it
  };
  Account* account = nullptr;  // if it named one
  Terms terms;
  Quantity filled = 0;
  OrderStatus status = OrderStatus::kNew;
  bool indexed = true;  // false once a later order has taken its ClOrdID
  bool routed = false;  // it came with routing fields
  unsigned __int128 filled_value = 0;
  uint64_t id = 0;
  Session* session = nullptr;
  Order* next_in_bucket = nullptr;
  uint32_t hash = 0;
  uint32_t kept_fills = 0;
  uint32_t former_names = 0;
  Name name;                        // its ClOrdID
  std::array<uint8_t, 3> place{};   // only with --cancel-on-disconnect; see LiveOrders
  KeptRoute* kept_route = nullptr;  // only if `routed`; last, so that other orders never write this line

  bool live() const { return status == OrderStatus::kNew || status == OrderStatus::kPartiallyFilled; }
  Quantity leaves() const { return live() ? terms.quantity - filled : 0; }
  Standing standing() const {
    const Price average = filled == 0 ? 0 : static_cast<Price>((filled_value + filled / 2) / filled);
    return {terms, average, filled, leaves(), status};
  }
  fix::Route route() const { return routed ? kept_route->read() : fix::Route::of({}); }

  // Such a record is no order: it holds a ClOrdID that an order had before a replace.
  bool is_former_name() const { return status == OrderStatus::kFormerName; }
  Order& renamed() const { return *static_cast<Order*>(previous); }
};
static_assert(sizeof(Order) == 192);

}  // namespace ccr::matcher
