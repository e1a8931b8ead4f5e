// Owns every order, and finds it by session and ClOrdID.
//
// An order that is done stays in its slot, and answers status requests, until a new order needs the slot.
// Slots are used again in the order in which they were retired.
#pragma once

#include "guests/matcher/hash_index.h"
#include "guests/matcher/order.h"
#include "guests/matcher/pool.h"

namespace ccr::matcher {

class OrderTable {
 public:
  // The pool grows rather than forget any of the latest this many done orders.
  static constexpr size_t kMinDoneOrders = 1 << 16;

  void reserve_index(size_t orders) { index_.reserve(orders); }
  void prefetch(const Session& session, std::string_view name, Prefetch step) const;

  Order* find(const Session& session, std::string_view name) const;

  // Copies an order into a slot. No indexed order may have its ClOrdID. Null if the heap is exhausted.
  Order* add(Order order);

  // No indexed order may have the new ClOrdID.
  void rename(Order& order, std::string_view name);

  // Frees a done order's ClOrdID.
  void forget(Order& order);

  // Queues the slot of an order that is done, and is in no book.
  void retire(Order& order);

 private:
  friend struct SavedState;

  struct DoneQueue {
    Order* oldest = nullptr;
    Order* newest = nullptr;
    size_t size = 0;
  };

  Order* take_slot();

  DoneQueue done_;
  HashIndex<Order> index_;
  Pool<Order> pool_;
};

}  // namespace ccr::matcher
