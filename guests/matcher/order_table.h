// Owns every order, and finds it by session and ClOrdID.
//
// An order that is done, and whose fills have arrived, is retired. It answers status requests until its slot
// is needed, the oldest first. So does a ClOrdID that a replace has ended, for the sake of a PossResend. Of
// the names that are gone, each session keeps enough to tell that a name may be among them.
#pragma once

#include "guests/matcher/hash_index.h"
#include "guests/matcher/order.h"
#include "guests/matcher/slots.h"

namespace ccr::matcher {

class OrderTable {
 public:
  // The pool grows rather than forget any of the latest this many done orders.
  static constexpr size_t kMinDoneOrders = 1 << 16;

  explicit OrderTable(Slots& slots) : slots_(slots) {}

  void reserve_index(size_t orders) { index_.reserve(orders); }
  void relieve_index(Reserve& reserve) { index_.relieve(reserve); }
  void prefetch(const Session& session, std::string_view name, Prefetch step) const;

  Order* find(const Session& session, std::string_view name) const;
  Order* find_or_former_name(const Session& session, std::string_view name) const;
  static bool may_have_forgotten(const Session& session, std::string_view name);

  // Copies an order into a slot, which must be available. Its namesake, if any, must be forgotten next.
  Order& add(Order order);

  // Its namesake, if any, must be forgotten first. The former name takes a slot, if it is to be kept.
  void rename(Order& order, std::string_view name, bool keep_former_name);

  // Frees the ClOrdID of a done order or a former name, for another order.
  void forget(Order& order);

  void close(Order& order);  // once it is done
  void retire_if_settled(Order& order);

  // Gives up the oldest retired order or former name, whose slot is then the caller's. Null if there is none.
  Order* evict();
  Order* evict_surplus();  // only one that kMinDoneOrders of its kind have followed
  size_t evictable() const { return done_.size + former_names_.size; }

 private:
  friend struct SavedState;

  struct Queue {
    Order* oldest = nullptr;
    Order* newest = nullptr;
    size_t size = 0;
  };

  Order* evict_former_name();
  static void push(Queue& queue, Order& order);
  Order& pop(Queue& queue);
  static void note_forgotten(Session& session, std::string_view name);
  void add_former_name(Order& order, std::string_view name);

  Slots& slots_;
  uint64_t closed_ = 0;
  Queue done_;
  Queue former_names_;
  HashIndex<Order> index_;
};

}  // namespace ccr::matcher
