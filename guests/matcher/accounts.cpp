#include "guests/matcher/accounts.h"

#include <algorithm>

namespace ccr::matcher {

int64_t Positions::shares_in(Symbol symbol) const {
  const auto* place = std::ranges::find(symbols, symbol);
  return place != symbols.end() ? shares[place - symbols.begin()] : 0;
}

void Positions::add(Symbol symbol, int64_t change) {
  size_t place = std::ranges::find(symbols, symbol) - symbols.begin();
  if (place < kSymbols) return store(shares[place], shares[place] + change);

  place = std::ranges::min_element(shares, {}, [](int64_t net) { return std::abs(net); }) - shares.begin();
  store(other_shares, other_shares + shares[place]);
  store(symbols[place], symbol);
  store(shares[place], change);
}

void Account::trade(Symbol symbol, int64_t shares) {
  if (!has_traded) store(has_traded, true);
  positions.add(symbol, shares);
}

Account* Accounts::hold(std::string_view name) {
  Account* account = find_or_add(name);
  if (account != nullptr && !account->has_traded) store(account->orders, account->orders + 1);
  return account;
}

void Accounts::release(Account& account) {
  if (account.has_traded) return;
  store(account.orders, account.orders - 1);
  if (account.orders == 0) remove(account);
}

}  // namespace ccr::matcher
