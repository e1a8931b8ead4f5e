#include "guests/matcher/books.h"

#include <algorithm>
#include <limits>

namespace ccr::matcher {
namespace {

int64_t rank_of(const Terms& terms) { return terms.side == Side::kBuy ? -terms.price : terms.price; }

// The worst rank on the other side that an incoming order accepts.
int64_t reach_of(const Terms& incoming) {
  return incoming.type == OrderType::kMarket ? std::numeric_limits<int64_t>::max() : -rank_of(incoming);
}

Level** toward(Level& level, int64_t rank) { return rank < level.rank ? &level.better : &level.worse; }

// Puts a new level at `link`, and divides the subtree that was there between its two children.
void insert_at(Level*& link, Level& level) {
  Level** better = &level.better;
  Level** worse = &level.worse;
  for (Level* rest = link; rest != nullptr;) {
    Level**& side = rest->rank < level.rank ? better : worse;
    rest->set_total(0);
    store(*side, rest);
    side = toward(*rest, level.rank);
    rest = *side;
  }
  if (*better != nullptr) store(*better, nullptr);
  if (*worse != nullptr) store(*worse, nullptr);
  store(link, &level);
}

// The best level whose rank is above `after`, or null.
const Level* level_after(const Level* root, int64_t after) {
  const Level* found = nullptr;
  while (root != nullptr) {
    if (root->rank > after) found = root;
    root = root->rank > after ? root->better : root->worse;
  }
  return found;
}

const Level* best_level(const Level* root) { return level_after(root, std::numeric_limits<int64_t>::min()); }

struct Tally {
  int64_t reach;
  uint64_t wanted;
  int64_t& steps_left;
  uint64_t found = 0;

  // Adds the levels in reach, best first. False if it has stopped early.
  // NOLINTNEXTLINE(misc-no-recursion): a treap's depth is logarithmic
  bool add(Level* level, bool is_all_in_reach) {
    if (level == nullptr) return true;
    if (is_all_in_reach && level->notes.total != 0) return (found += level->notes.total) < wanted;
    if (--steps_left < 0) return false;
    if (level->rank > reach) return add(level->better, false);
    const uint64_t before = found;
    if (!add(level->better, true)) return false;
    found += level->quantity;
    if (found >= wanted || !add(level->worse, is_all_in_reach)) return false;
    if (is_all_in_reach) level->set_total(found - before);
    return true;
  }
};

}  // namespace

// A level's height in the treap.
uint64_t Books::priority(int64_t rank) const {
  uint64_t bits = (static_cast<uint64_t>(rank) ^ salt_) * 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 32)) * 0xd6e8feb86659fd93;
  return bits ^ (bits >> 32);
}

// Replaces a level with the merger of its children.
void Books::erase(Level*& root, const Level& level) const {
  Level** link = &root;
  for (; *link != &level; link = toward(**link, level.rank)) (*link)->set_total(0);
  Level* better = level.better;
  Level* worse = level.worse;
  while (better != nullptr && worse != nullptr) {
    Level*& higher = priority(better->rank) > priority(worse->rank) ? better : worse;
    higher->set_total(0);
    store(*link, higher);
    link = toward(*higher, level.rank);
    higher = *link;
  }
  store(*link, better != nullptr ? better : worse);
}

void Books::Book::give_back(Level& level) {
  store(level.worse, spare);
  store(spare, &level);
}

void Books::prepare(Symbol symbol) {
  const Book* book = books_[symbol];
  if (book == nullptr || (book->spare == nullptr && book->pages < kMaxPagesPerBook)) extend(symbol);
}

void Books::extend(Symbol symbol) {
  if (takes_pages_ && pages_.available() == 0) pages_.add(reserve_.spare_chunk());
  Page* page = takes_pages_ ? pages_.take() : nullptr;
  Book*& book = books_[symbol];
  if (book == nullptr) {
    store(book, page != nullptr ? &page->book : &slots_.take<Book>());
    store(*book, {});
  }
  if (page == nullptr) return;
  store(book->pages, book->pages + 1);
  for (Level& level : page->levels) book->give_back(level);
}

void Books::prefetch(Symbol symbol, Prefetch step) const {
  const Book* book = books_[symbol];
  if (book == nullptr) return;
  if (step == Prefetch::kBucket) return prefetch_lines(*book);
  for (const Level* level : {book->buys.root, book->sells.root, book->spare}) {
    if (level != nullptr) prefetch_lines(level->rank);
  }
}

Books::BookSide& Books::own_side(const Terms& terms) const {
  Book& book = *books_[terms.symbol];
  return terms.side == Side::kBuy ? book.buys : book.sells;
}

const Books::BookSide& Books::opposite_side(const Terms& terms) const {
  const Book& book = *books_[terms.symbol];
  return terms.side == Side::kBuy ? book.sells : book.buys;
}

Level& Books::find_or_add_level(const Terms& terms) {
  const int64_t rank = rank_of(terms);
  BookSide& side = own_side(terms);
  Level** link = &side.root;
  for (; *link != nullptr && priority((*link)->rank) > priority(rank); link = toward(**link, rank))
    (*link)->set_total(0);
  if (*link != nullptr && (*link)->rank == rank) return **link;

  Level*& spare = books_[terms.symbol]->spare;
  const bool has_slot = spare == nullptr;
  Level& level = has_slot ? slots_.take<Level>() : *spare;
  if (!has_slot) store(spare, level.worse);
  store(level, {{&level, &level}, 0, rank, nullptr, nullptr, {0, has_slot}});
  insert_at(*link, level);
  if (rank < side.best_rank) store(side.best_rank, rank);
  return level;
}

void Books::add(Order& order) {
  Level& level = find_or_add_level(order.terms);
  store<QueueLink>(order, {level.previous, &level});
  store(order.level, &level);
  store(level.previous->next, &order);
  store(level.previous, &order);
  store(level.quantity, level.quantity + order.leaves());
  level.set_total(0);
}

void Books::remove(Order& order) {
  Level& level = *order.level;
  if (order.previous == order.next) {
    BookSide& side = own_side(order.terms);
    erase(side.root, level);
    if (level.rank == side.best_rank)
      store(side.best_rank, side.root != nullptr ? best_level(side.root)->rank : INT64_MAX);
    if (level.notes.has_slot) {
      slots_.give_back(level);
    } else {
      books_[order.terms.symbol]->give_back(level);
    }
  } else {
    store(order.previous->next, order.next);
    store(order.next->previous, order.previous);
    reduce(order, order.leaves());
  }
  store(order.level, nullptr);
}

void Books::reduce(const Order& order, Quantity by) {
  Level& level = *order.level;
  store(level.quantity, level.quantity - by);
  if (level.notes.total == 0) return;
  for (Level* above = own_side(order.terms).root; above != &level; above = *toward(*above, level.rank))
    above->set_total(0);
  level.set_total(0);
}

Order* Books::first_match(const Terms& incoming) const {
  if (books_[incoming.symbol] == nullptr) return nullptr;
  const BookSide& side = opposite_side(incoming);
  if (side.root == nullptr || side.best_rank > reach_of(incoming)) return nullptr;
  return static_cast<Order*>(best_level(side.root)->next);
}

Order* Books::next_match(const Terms& incoming, const Order& after) const {
  if (after.next != after.level) return static_cast<Order*>(after.next);
  const Level* worse = level_after(opposite_side(incoming).root, after.level->rank);
  return worse != nullptr && worse->rank <= reach_of(incoming) ? static_cast<Order*>(worse->next) : nullptr;
}

std::optional<bool> Books::can_fill(const Terms& incoming, int64_t& steps_left) {
  if (first_match(incoming) == nullptr) return false;
  Tally tally{reach_of(incoming), incoming.quantity, steps_left};
  if (tally.add(opposite_side(incoming).root, false)) return false;
  return tally.found >= tally.wanted ? std::optional(true) : std::nullopt;
}

}  // namespace ccr::matcher
