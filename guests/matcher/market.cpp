#include "guests/matcher/market.h"

#include <algorithm>

namespace ccr::matcher {
namespace {

// For a session with live orders: its connection, and what a resend takes besides its marks.
constexpr size_t kReservedPerTrader = sizeof(Connection) + 2048;

// Any trader has some fills on their way, so the first are not held against it.
size_t excess_of(uint64_t kept_fills) {
  constexpr uint64_t kOrdinaryFills = 4096;
  return kept_fills - std::min(kept_fills, kOrdinaryFills);
}

}  // namespace

Market::Shortage Market::make_room_for(const Session& session, const Terms& terms, Quantity leaves) {
  forget(orders.evict_surplus());
  if (has_withdrawn_orders()) books.set_aside_withdrawn(terms);
  if (!has_room_left(2 * excess_of(session.fills.size))) return Shortage::kOwnFills;
  // One resting order can add fills without end, a share at a time.
  const Books::Matches matches = books.count_matches(terms, leaves);
  if (!has_room_left(excess_of(matches.most_kept_fills) / 2)) return Shortage::kCounterpartysFills;
  return make_room(kSlotsForSessions + kMaxSlotsPerOrder + 2 * matches.count) ? Shortage::kNone
                                                                              : Shortage::kHeap;
}

// A guest learns what the heap has left only by taking it. In the reserve, it serves orders and logons.
bool Market::has_room_left(size_t count) {
  const size_t at_hand = slots.available() + orders.evictable();
  return at_hand >= count || reserve.refill((count - at_hand) * Slots::kBytes);
}

bool Market::make_room(size_t count) {
  while (slots.available() < count) {
    if (!forget(orders.evict_surplus()) && !slots.grow() && !forget(orders.evict())) return false;
  }
  return true;
}

bool Market::forget(Order* order) {
  if (order == nullptr) return false;
  if (order->account != nullptr) accounts.release(*order->account);
  if (order->routed) order->kept_route->give_back(slots);
  slots.give_back(*order);
  return true;
}

Order* Market::open(Session& session, std::string_view name, std::string_view account, const Terms& terms,
                    uint64_t id, const fix::Route* route) {
  const bool routed = route != nullptr && !route->empty();
  if (live_orders_ && !live_orders_->make_room(session)) return nullptr;
  Account* owner = account.empty() ? nullptr : accounts.hold(account);
  if (owner == nullptr && !account.empty()) return nullptr;
  Order& order = orders.add({.account = owner,
                             .terms = terms,
                             .routed = routed,
                             .id = id,
                             .session = &session,
                             .name = Name(name)});
  if (routed) store(order.kept_route, &KeptRoute::keep(slots, *route));
  books.prepare(terms.symbol);
  if (session.live_orders == 0) reserve.want_more(kReservedPerTrader);
  if (live_orders_) live_orders_->add(order);
  store(session.live_orders, session.live_orders + 1);
  return &order;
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
  reports.traded(fills.add({.order = &order,
                            .exec_id = reports.take_id(),
                            .price = price,
                            .quantity = quantity,
                            .after = order.standing(),
                            .name = order.name}));
}

bool Market::amend(Order& order, const Terms& terms) {
  const bool stays = keeps_place(order, terms);
  if (stays) {
    Books::reduce(order, order.terms.quantity - terms.quantity);
  } else {
    books.remove(order);
    books.prepare(terms.symbol);
  }
  store(order.terms, terms);
  return !stays;
}

void Market::cancel(Order& order) {
  if (order.level != nullptr) books.remove(order);
  store(order.status, OrderStatus::kCanceled);
}

void Market::on_disconnect(Session& session, Outbox& outbox) {
  if (!live_orders_) return;
  if (session.live_orders > 0 && session.cancels() == Session::Cancels::kKnown)
    session.set_cancels(Session::Cancels::kUnconfirmed);
  live_orders_->withdraw(session);
  cancel_slice(outbox);
}

void Market::on_timer(Outbox& outbox) {
  if (!live_orders_) return;
  store(cancels_left_, kCancelsPerSlice);
  cancel_slice(outbox);
  store(cancels_left_, kCancelsPerSlice);
}

void Market::cancel_slice(Outbox& outbox) {
  Reports reports(outbox, last_id);
  for (; cancels_left_ > 0 && has_withdrawn_orders(); store(cancels_left_, cancels_left_ - 1)) {
    Order* set_aside = books.take_set_aside();
    Order& order = set_aside != nullptr ? *set_aside : live_orders_->next_withdrawn();
    cancel(order);
    reports.expired(order);
    close(order);
  }
}

void Market::close(Order& order) {
  Session& session = *order.session;
  if (live_orders_) live_orders_->remove(order);
  store(session.live_orders, session.live_orders - 1);
  if (session.live_orders == 0) reserve.want_less(kReservedPerTrader);
  orders.close(order);
}

}  // namespace ccr::matcher
