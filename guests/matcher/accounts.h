// The accounts that orders name, and their positions.
#pragma once

#include <array>

#include "guests/matcher/named_table.h"
#include "guests/matcher/order.h"

namespace ccr::matcher {

// Net shares by symbol, in a fixed space: a further symbol pushes the smallest position into `other_shares`.
struct Positions {
  static constexpr size_t kSymbols = 8;

  int64_t other_shares = 0;
  std::array<int64_t, kSymbols> shares{};  // 0 marks a free place
  std::array<Symbol, kSymbols> symbols{};

  int64_t shares_in(Symbol symbol) const;
  void add(Symbol symbol, int64_t change);
};

struct alignas(64) Account {
  Positions positions;
  Account* next_in_bucket = nullptr;
  uint32_t hash = 0;
  uint32_t orders = 0;      // counted only until it trades: it goes with the last of them
  bool has_traded = false;  // then it lasts for ever
  Name name;

  void trade(Symbol symbol, int64_t shares);
};

class Accounts : public NamedTable<Account, 1 << 22> {
 public:
  using NamedTable::NamedTable;

  // An order holds its account until it is forgotten. Null if there is no room for another account.
  Account* hold(std::string_view name);
  void release(Account& account);
};

}  // namespace ccr::matcher
