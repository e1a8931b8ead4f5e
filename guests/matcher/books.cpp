#include "guests/matcher/books.h"

#include <algorithm>
#include <limits>

#include "guests/matcher/session.h"

namespace ccr::matcher {
namespace {

int64_t rank_of(const Terms& terms) { return terms.side == Side::kBuy ? -terms.price : terms.price; }

// The worst rank on the other side that an incoming order accepts.
int64_t reach_of(const Terms& incoming) {
  return incoming.type == OrderType::kMarket ? std::numeric_limits<int64_t>::max() : -rank_of(incoming);
}

// A level's height in the treap: a mix of its rank, so the shape depends on the prices alone.
uint64_t priority(int64_t rank) {
  uint64_t bits = static_cast<uint64_t>(rank) * 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 32)) * 0xd6e8feb86659fd93;
  return bits ^ (bits >> 32);
}

Level** toward(Level& level, int64_t rank) { return rank < level.rank ? &level.better : &level.worse; }

// Puts a new level at `link`, and divides the subtree that was there between its two children.
void insert_at(Level*& link, Level& level) {
  Level** better = &level.better;
  Level** worse = &level.worse;
  for (Level* rest = link; rest != nullptr;) {
    Level**& side = rest->rank < level.rank ? better : worse;
    store(*side, rest);
    side = toward(*rest, level.rank);
    rest = *side;
  }
  if (*better != nullptr) store(*better, nullptr);
  if (*worse != nullptr) store(*worse, nullptr);
  store(link, &level);
}

// Replaces a level with the merger of its children.
void erase(Level*& root, const Level& level) {
  Level** link = &root;
  while (*link != &level) link = toward(**link, level.rank);
  Level* better = level.better;
  Level* worse = level.worse;
  while (better != nullptr && worse != nullptr) {
    Level*& higher = priority(better->rank) > priority(worse->rank) ? better : worse;
    store(*link, higher);
    link = toward(*higher, level.rank);
    higher = *link;
  }
  store(*link, better != nullptr ? better : worse);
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

}  // namespace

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
  while (*link != nullptr && priority((*link)->rank) > priority(rank)) link = toward(**link, rank);
  if (*link != nullptr && (*link)->rank == rank) return **link;

  Level*& spare = books_[terms.symbol]->spare;
  const bool has_slot = spare == nullptr;
  Level& level = has_slot ? slots_.take<Level>() : *spare;
  if (!has_slot) store(spare, level.worse);
  store(level, {{&level, &level}, 0, rank, nullptr, nullptr, has_slot});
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
}

void Books::remove(Order& order) {
  remove_run(order, order, order.leaves());
  store(order.level, nullptr);
}

void Books::remove_run(const Order& first, const Order& last, uint64_t quantity) {
  Level& level = *first.level;
  if (first.previous == last.next) {
    BookSide& side = own_side(first.terms);
    erase(side.root, level);
    if (level.rank == side.best_rank)
      store(side.best_rank, side.root != nullptr ? best_level(side.root)->rank : INT64_MAX);
    if (level.has_slot) {
      slots_.give_back(level);
    } else {
      books_[first.terms.symbol]->give_back(level);
    }
  } else {
    store(first.previous->next, last.next);
    store(last.next->previous, first.previous);
    store(level.quantity, level.quantity - quantity);
  }
}

void Books::set_aside_withdrawn(const Terms& incoming) {
  if (books_[incoming.symbol] == nullptr) return;
  if (incoming.time_in_force == TimeInForce::kFillOrKill && !can_fill(incoming)) return;
  const BookSide& side = opposite_side(incoming);
  const auto behind = [](const Order& order) {
    return order.next != order.level ? static_cast<Order*>(order.next) : nullptr;
  };
  const auto is_withdrawn = [](const Order* order) {
    return order != nullptr && order->session->flags.is_withdrawing;
  };
  uint64_t shares = 0;
  for (Order* next = first_match(incoming); next != nullptr && shares < incoming.quantity;) {
    Order& first = *next;
    Order* last = &first;
    uint64_t quantity = first.leaves();
    while (is_withdrawn(&first) && is_withdrawn(behind(*last))) {
      last = behind(*last);
      quantity += last->leaves();
    }
    next = behind(*last);
    if (next == nullptr) {
      const Level* worse = level_after(side.root, first.level->rank);
      if (worse != nullptr && worse->rank <= reach_of(incoming)) next = static_cast<Order*>(worse->next);
    }
    if (is_withdrawn(&first)) {
      remove_run(first, *last, quantity);
      store(last->next, set_aside_);
      store(set_aside_, &first);
    } else {
      shares += quantity;
    }
  }
}

Order* Books::take_set_aside() {
  Order* order = set_aside_;
  if (order == nullptr) return nullptr;
  store(set_aside_, static_cast<Order*>(order->next));
  store(order->level, nullptr);
  return order;
}

void Books::reduce(const Order& order, Quantity by) {
  store(order.level->quantity, order.level->quantity - by);
}

Order* Books::first_match(const Terms& incoming) const {
  const BookSide& side = opposite_side(incoming);
  if (side.root == nullptr || side.best_rank > reach_of(incoming)) return nullptr;
  return static_cast<Order*>(best_level(side.root)->next);
}

bool Books::can_fill(const Terms& incoming) const {
  const Level* root = opposite_side(incoming).root;
  uint64_t available = 0;
  for (const Level* level = best_level(root); level != nullptr && level->rank <= reach_of(incoming);
       level = level_after(root, level->rank)) {
    available += level->quantity;
    if (available >= incoming.quantity) return true;
  }
  return false;
}

Books::Matches Books::count_matches(const Terms& incoming, Quantity shares) const {
  if (books_[incoming.symbol] == nullptr || first_match(incoming) == nullptr) return {};
  if (incoming.time_in_force == TimeInForce::kFillOrKill && !can_fill(incoming)) return {};
  const Level* root = opposite_side(incoming).root;
  Matches matches;
  for (const Level* level = best_level(root); level != nullptr && level->rank <= reach_of(incoming);
       level = level_after(root, level->rank)) {
    for (const QueueLink* link = level->next; link != level; link = link->next) {
      const Order& resting = *static_cast<const Order*>(link);
      ++matches.count;
      matches.most_kept_fills = std::max(matches.most_kept_fills, resting.session->fills.size);
      if (resting.leaves() >= shares) return matches;
      shares -= resting.leaves();
    }
  }
  return matches;
}

}  // namespace ccr::matcher
