// The resting orders of every symbol, in price-time priority. It owns the price levels, not the orders.
//
// Each side of a book is a treap of levels, so a change writes a few pointers however deep the book is. A
// book has a few pages to itself while the heap has room, so those writes mostly fall on one page. Further
// levels take a slot each.
#pragma once

#include <array>
#include <vector>

#include "guests/matcher/hash_index.h"
#include "guests/matcher/order.h"
#include "guests/matcher/slots.h"

namespace ccr::matcher {

// The head of the queue of orders at one price.
struct Level : QueueLink {
  uint64_t quantity = 0;
  int64_t rank = 0;  // lower is better: a sell's price, or a buy's negated
  Level* better = nullptr;
  Level* worse = nullptr;
  bool has_slot = false;
};

class Books {
 public:
  static constexpr size_t kMaxSlotsPerOrder = 2;  // its book and its level

  Books(size_t symbols, Reserve& reserve, Slots& slots) : books_(symbols), reserve_(reserve), slots_(slots) {}

  size_t symbols() const { return books_.size(); }

  // The first step fetches the book, and the second the levels at which its searches begin.
  void prefetch(Symbol symbol, Prefetch step) const;

  // Comes before matching or adding an order. The slots for it must be available.
  void prepare(Symbol symbol);

  // Puts an order last at its price.
  void add(Order& order);

  // Each takes an order that rests, before its own quantities change.
  void remove(Order& order);
  static void reduce(const Order& order, Quantity by);

  // The first resting order that an incoming one trades with, or null.
  Order* first_match(const Terms& incoming) const;

  bool can_fill(const Terms& incoming) const;

  // The resting orders that so many shares of an incoming one would trade with.
  struct Matches {
    size_t count = 0;
    uint64_t most_kept_fills = 0;  // of any of their sessions
  };
  Matches count_matches(const Terms& incoming, Quantity shares) const;

  // Takes the orders of withdrawing sessions out of an incoming one's way. A run of them goes at once, with
  // no write to those within, so each must later leave by take_set_aside and not by remove.
  void set_aside_withdrawn(const Terms& incoming);
  Order* take_set_aside();  // or null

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
    size_t pages = 0;

    void give_back(Level& level);
  };

  static constexpr size_t kMaxPagesPerBook = 3;  // since they are never given back
  static constexpr size_t kPageBytes = 4096;
  struct alignas(kPageBytes) Page {
    Book book;  // used in a symbol's first page
    std::array<Level, (kPageBytes - sizeof(Book)) / sizeof(Level)> levels;
  };

  void extend(Symbol symbol);  // by a page, if there is one; a new book otherwise takes a slot
  BookSide& own_side(const Terms& terms) const;
  const BookSide& opposite_side(const Terms& terms) const;
  Level& find_or_add_level(const Terms& terms);
  void remove_run(const Order& first, const Order& last, uint64_t quantity);  // of one level

  std::vector<Book*> books_;  // by symbol; null until its first order
  Reserve& reserve_;
  Slots& slots_;
  Pool<Page> pages_;
  Order* set_aside_ = nullptr;  // a list, through `next`
  bool takes_pages_ = true;     // but not while saved orders are loaded
};

}  // namespace ccr::matcher
