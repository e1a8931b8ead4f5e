// Each session's live orders, for --cancel-on-disconnect. Nothing else needs them by session.
//
// An order has no room for the links of a list. So each session has a row of pointers, of which the first
// Session::live_orders count, and each order knows its place in that.
#pragma once

#include <deque>
#include <unordered_map>

#include "guests/matcher/order.h"
#include "guests/matcher/session.h"

namespace ccr::matcher {

class LiveOrders {
 public:
  bool make_room(const Session& session);  // for one more; false if the heap is full, or it has 2^24

  // Each comes before Session::live_orders changes.
  void add(Order& order) { put(order, order.session->live_orders); }
  void remove(const Order& order);

  Order& any_of(const Session& session) { return *rows_.at(&session)[session.live_orders - 1]; }
  void forget(const Session& session) { rows_.erase(&session); }  // once it has none

 private:
  void put(Order& order, uint32_t place);

  std::unordered_map<const Session*, std::deque<Order*>> rows_;
};

}  // namespace ccr::matcher
