// The resting orders of every symbol, in price-time priority. It owns the price levels, not the orders.
//
// Each side of a book is a treap of levels, so a change writes a few pointers however deep the book is.
#pragma once

#include <array>
#include <vector>

#include "guests/matcher/order.h"
#include "guests/matcher/pool.h"

namespace ccr::matcher {

// The head of the queue of orders at one price.
struct alignas(64) Level : QueueLink {
  uint64_t quantity = 0;
  int64_t rank = 0;  // lower is better: a sell's price, or a buy's negated
  Level* better = nullptr;
  Level* worse = nullptr;
};

class Books {
 public:
  explicit Books(size_t symbols) : roots_(2 * symbols) {}

  size_t symbols() const { return roots_.size() / 2; }

  // Makes sure that the next `add` has room. False if the heap is exhausted.
  bool reserve() { return levels_.reserve(); }

  // Puts an order last at its price.
  void add(Order& order);

  // Each takes an order that rests, before its own quantities change.
  void remove(Order& order);
  static void reduce(const Order& order, Quantity by);

  // The first resting order that an incoming one trades with, or null.
  Order* first_match(const Terms& incoming) const;

  bool can_fill(const Terms& incoming) const;

 private:
  Level*& root(const Terms& terms);
  const Level* opposite_root(const Terms& terms) const;
  Level& find_or_add_level(const Terms& terms);

  std::vector<Level*> roots_;  // by symbol, then side
  Pool<Level> levels_;
};

}  // namespace ccr::matcher
