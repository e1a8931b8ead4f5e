// Orders, books and accounts, and the matching that keeps the three in step.
#pragma once

#include "guests/matcher/accounts.h"
#include "guests/matcher/books.h"
#include "guests/matcher/kept_fills.h"
#include "guests/matcher/live_orders.h"
#include "guests/matcher/reports.h"

namespace ccr::matcher {

struct Market {
  // An order, its account, its routing fields and its place in a book.
  static constexpr size_t kMaxSlotsPerOrder = 2 + KeptRoute::kMaxSlots + Books::kMaxSlotsPerOrder;
  static constexpr size_t kSlotsForSessions = 1024;  // which orders leave available

  Market(size_t symbols, bool cancel_on_disconnect) : books(symbols, reserve, slots) {
    if (cancel_on_disconnect) live_orders_.emplace();
  }

  // Kept fills may not take the heap from all others, so a session that has too many gets no more.
  enum class Shortage : uint8_t { kNone, kHeap, kOwnFills, kCounterpartysFills };

  // Comes before an order is opened or replaced, and finds all the slots that this and its fills can take. It
  // may forget retired orders, and takes withdrawn ones out of its way.
  Shortage make_room_for(const Session& session, const Terms& terms, Quantity leaves);
  void make_room_for_a_session() { make_room(1); }

  // Makes a live order that is in no book yet. An empty account is none. Null if there are too many accounts,
  // or its session's orders can be listed no further.
  Order* open(Session& session, std::string_view name, std::string_view account, const Terms& terms,
              uint64_t id, const fix::Route* route = nullptr);

  // Trades an order that is in no book, then rests or cancels what is left.
  void execute(Order& order, Reports& reports);

  // Gives a resting order new terms. True if it lost its place, and must be executed again.
  bool amend(Order& order, const Terms& terms);
  static bool keeps_place(const Order& order, const Terms& terms) {
    return terms.price == order.terms.price && terms.quantity < order.terms.quantity;
  }

  void cancel(Order& order);

  // With --cancel-on-disconnect, withdraws all of the session's orders, which then trade no more. They are
  // canceled and reported in slices, since there may be millions.
  void on_disconnect(Session& session, Outbox& outbox);
  bool has_withdrawn_orders() const { return live_orders_ && live_orders_->has_withdrawn(); }
  void on_timer(Outbox& outbox);  // cancels a slice, and allows one more before the next call

  // Comes after the last report of an order that is done.
  void close(Order& order);

  Reserve reserve;
  Slots slots{reserve};
  OrderTable orders{slots};
  KeptFills fills{slots, orders};
  Books books;
  Accounts accounts{slots};
  uint64_t last_id = 0;

 private:
  friend struct SavedState;
  static constexpr int64_t kCancelsPerSlice = 2048;

  void cancel_slice(Outbox& outbox);
  void fill(Order& order, Quantity quantity, Price price, Reports& reports);
  bool has_room_left(size_t count);
  bool make_room(size_t count);
  bool forget(Order* order);  // one that was evicted; false if it is null

  std::optional<LiveOrders> live_orders_;
  int64_t cancels_left_ = kCancelsPerSlice;
};

}  // namespace ccr::matcher
