// The resting orders of every symbol, in price-time priority. It owns the price levels, not the orders.
//
// Each side of a book is a treap of levels, so a change writes a few pointers however deep the book is. A
// book has whole pages to itself, so those writes mostly fall on one page.
#pragma once

#include <array>
#include <vector>

#include "guests/matcher/hash_index.h"
#include "guests/matcher/order.h"
#include "guests/matcher/pool.h"

namespace ccr::matcher {

// The head of the queue of orders at one price.
struct Level : QueueLink {
  uint64_t quantity = 0;
  int64_t rank = 0;  // lower is better: a sell's price, or a buy's negated
  Level* better = nullptr;
  Level* worse = nullptr;
};

class Books {
 public:
  explicit Books(size_t symbols) : books_(symbols) {}

  size_t symbols() const { return books_.size(); }

  // The first step fetches the book, and the second the levels at which its searches begin.
  void prefetch(Symbol symbol, Prefetch step) const;

  // Comes before matching or adding an order, and makes room for its level. False if the heap is exhausted.
  bool reserve(Symbol symbol);

  // Puts an order last at its price.
  void add(Order& order);

  // Each takes an order that rests, before its own quantities change.
  void remove(Order& order);
  static void reduce(const Order& order, Quantity by);

  // The first resting order that an incoming one trades with, or null.
  Order* first_match(const Terms& incoming) const;

  bool can_fill(const Terms& incoming) const;

 private:
  friend struct SavedState;

  struct BookSide {
    Level* root = nullptr;
    int64_t best_rank = INT64_MAX;  // most orders do not reach it, and so need not walk down to its level
  };

  struct Book {
    BookSide buys;
    BookSide sells;
    Level* spare = nullptr;  // a list, through `worse`

    void give_back(Level& level);
  };

  static constexpr size_t kPageBytes = 4096;
  struct alignas(kPageBytes) Page {
    Book book;  // used in a symbol's first page
    std::array<Level, (kPageBytes - sizeof(Book)) / sizeof(Level)> levels;
  };

  BookSide& own_side(const Terms& terms) const;
  const BookSide& opposite_side(const Terms& terms) const;
  Level& find_or_add_level(const Terms& terms);

  std::vector<Book*> books_;  // by symbol; null until its first order
  Pool<Page> pages_;
};

}  // namespace ccr::matcher
