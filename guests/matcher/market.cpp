#include "guests/matcher/market.h"

#include <algorithm>

namespace ccr::matcher {

Order* Market::open(Session& session, std::string_view name, std::string_view account, const Terms& terms,
                    uint64_t id, const fix::Route* route) {
  const bool routed = route != nullptr && !route->empty();
  if (routed && !routes_.reserve()) return nullptr;
  Account* owner = account.empty() ? nullptr : accounts.hold(account);
  if (owner == nullptr && !account.empty()) return nullptr;
  Order* order = orders.add({.account = owner,
                             .terms = terms,
                             .routed = routed,
                             .id = id,
                             .session = &session,
                             .name = Name(name)});
  if (order == nullptr && owner != nullptr) accounts.release(*owner);
  if (order != nullptr && routed) {
    store(order->route, routes_.take());
    store(*order->route, *route);
  }
  return order;
}

void Market::execute(Order& order, Reports& reports) {
  const Terms& terms = order.terms;
  const bool may_trade = terms.time_in_force != TimeInForce::kFillOrKill || books.can_fill(terms);
  while (Order* resting = may_trade && order.live() ? books.first_match(terms) : nullptr) {
    const Quantity quantity = std::min(order.leaves(), resting->leaves());
    fill(order, quantity, resting->terms.price, reports);
    fill(*resting, quantity, resting->terms.price, reports);
    if (!resting->live()) close(*resting);
  }
  if (order.live()) {
    if (terms.can_rest()) return books.add(order);
    cancel(order);
    reports.expired(order);
  }
  close(order);
}

void Market::fill(Order& order, Quantity quantity, Price price, Reports& reports) {
  const bool completes = quantity == order.leaves();
  if (order.level != nullptr) completes ? books.remove(order) : Books::reduce(order, quantity);
  store(order.filled, order.filled + quantity);
  store(order.filled_value, order.filled_value + static_cast<unsigned __int128>(price) * quantity);
  store(order.status, completes ? OrderStatus::kFilled : OrderStatus::kPartiallyFilled);
  if (order.account != nullptr) {
    const int64_t shares = quantity;
    order.account->trade(order.terms.symbol, order.terms.side == Side::kBuy ? shares : -shares);
  }
  reports.traded(order, quantity, price);
}

bool Market::amend(Order& order, const Terms& terms) {
  const bool keeps_place = terms.price == order.terms.price && terms.quantity < order.terms.quantity;
  if (keeps_place) {
    Books::reduce(order, order.terms.quantity - terms.quantity);
  } else {
    books.remove(order);
  }
  store(order.terms, terms);
  return !keeps_place;
}

void Market::cancel(Order& order) {
  if (order.level != nullptr) books.remove(order);
  store(order.status, OrderStatus::kCanceled);
}

void Market::close(Order& order) {
  if (order.account != nullptr) {
    accounts.release(*order.account);
    store(order.account, nullptr);
  }
  if (order.routed) {
    routes_.give_back(static_cast<RouteSlot&>(*order.route));
    store(order.routed, false);
  }
  orders.retire(order);
}

}  // namespace ccr::matcher
