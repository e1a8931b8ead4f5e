// Each session's live orders, for --cancel-on-disconnect. Nothing else needs them by session.
//
// An order has no room for the links of a list. So each session has a row of pointers, of which the first
// Session::live_orders count, and each order knows its place in that.
#pragma once

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "guests/matcher/order.h"
#include "guests/matcher/session.h"

namespace ccr::matcher {

class LiveOrders {
 public:
  bool make_room(const Session& session,
                 Reserve& reserve);  // for one more; false if the heap is full, or it has 2^24

  // Each comes before Session::live_orders changes.
  void add(Order& order) { put(order, order.session->live_orders); }
  void remove(const Order& order);

  Order& last_of(const Session& session) { return *rows_.at(&session).orders[session.live_orders - 1]; }

  void withdraw(Session& session);  // it is withdrawing until its last order is removed
  bool has_withdrawn() const { return withdrawing_ != nullptr; }
  Order& next_withdrawn() { return last_of(*withdrawing_); }  // of the session that withdrew last
  void for_each_withdrawn(auto visit) const {
    for (const Session* session = withdrawing_; session != nullptr; session = rows_.at(session).earlier)
      std::for_each_n(rows_.at(session).orders.begin(), session->live_orders, visit);
  }

 private:
  struct Row {
    std::deque<Order*> orders;
    Session* earlier = nullptr;  // its neighbours, while it is withdrawing
    Session* later = nullptr;
  };

  void end_withdrawal(Session& session);
  void put(Order& order, uint32_t place);

  std::unordered_map<const Session*, Row> rows_;
  Session* withdrawing_ = nullptr;  // the last to begin
};

}  // namespace ccr::matcher
