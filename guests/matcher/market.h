// Orders, books and accounts, and the matching that keeps the three in step.
#pragma once

#include "guests/matcher/accounts.h"
#include "guests/matcher/books.h"
#include "guests/matcher/order_table.h"
#include "guests/matcher/reports.h"

namespace ccr::matcher {

struct Market {
  explicit Market(size_t symbols) : books(symbols) {}

  // Makes a live order that is in no book yet. An empty account is none. Null if there is no room.
  Order* open(Session& session, std::string_view name, std::string_view account, const Terms& terms,
              uint64_t id, const fix::Route* route = nullptr);

  // Trades an order that is in no book, then rests or cancels what is left. Needs `books.reserve`.
  void execute(Order& order, Reports& reports);

  // Gives a resting order new terms. True if it lost its place, and must be executed again.
  bool amend(Order& order, const Terms& terms);

  void cancel(Order& order);

  // Lets go of an order that is done. Comes after its last report, which names its account.
  void close(Order& order);

  OrderTable orders;
  Books books;
  Accounts accounts;
  uint64_t last_id = 0;

 private:
  void fill(Order& order, Quantity quantity, Price price, Reports& reports);

  struct alignas(64) RouteSlot : fix::Route {};
  Pool<RouteSlot> routes_;
};

}  // namespace ccr::matcher
