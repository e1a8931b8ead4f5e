// The resting orders of every symbol, in price-time priority. It owns the price levels, not the orders.
//
// Each side of a book is a treap of levels, so a change writes a few pointers however deep the book is. A
// book has a few pages to itself while the heap has room, so those writes mostly fall on one page. Further
// levels take a slot each.
#pragma once

#include <array>
#include <optional>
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
  struct {
    // Of its subtree. Only a fill-or-kill order adds that up, so others write nothing for it. 0 if it is not
    // known, and then neither is that of any level above.
    uint64_t total : 63;
    bool has_slot : 1;
  } notes{};

  void set_total(uint64_t total) {
    if (notes.total != total) store(notes, {total, notes.has_slot});
  }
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
  void reduce(const Order& order, Quantity by);

  // The first resting order that an incoming one trades with, or null.
  Order* first_match(const Terms& incoming) const;
  Order* next_match(const Terms& incoming, const Order& after) const;

  // Nothing if the steps run out first. The next call then goes on from there.
  std::optional<bool> can_fill(const Terms& incoming, int64_t& steps_left);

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
  uint64_t priority(int64_t rank) const;
  void erase(Level*& root, const Level& level) const;

  std::vector<Book*> books_;  // by symbol; null until its first order
  Reserve& reserve_;
  Slots& slots_;
  Pool<Page> pages_;
  const uint64_t salt_ = new_salt();
  bool takes_pages_ = true;  // but not while saved orders are loaded
};

}  // namespace ccr::matcher
