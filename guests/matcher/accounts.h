// An account: what it has working in the books, and what it holds.
#pragma once

#include <array>

#include "guests/matcher/named_table.h"
#include "guests/matcher/order.h"

namespace ccr::matcher {

// Net shares by symbol, in a fixed space: a further symbol pushes the smallest position into `other_shares`.
struct Positions {
  static constexpr size_t kSymbols = 7;

  int64_t other_shares = 0;
  std::array<int64_t, kSymbols> shares{};  // 0 marks a free place
  std::array<Symbol, kSymbols> symbols{};

  int64_t shares_in(Symbol symbol) const;
  bool flat() const { return other_shares == 0 && shares == decltype(shares){}; }
  void add(Symbol symbol, int64_t change);
};

// An account lasts while it has a live order or a position.
struct alignas(64) Account {
  int64_t buying = 0;  // shares left in its live orders
  int64_t selling = 0;
  Positions positions;
  Account* next_in_bucket = nullptr;
  uint32_t hash = 0;
  Name name;

  bool unused() const { return buying == 0 && selling == 0 && positions.flat(); }
  void add_working(Side side, int64_t shares) {
    int64_t& working = side == Side::kBuy ? buying : selling;
    store(working, working + shares);
  }
};

using Accounts = NamedTable<Account, 1 << 22>;

}  // namespace ccr::matcher
