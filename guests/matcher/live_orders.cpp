#include "guests/matcher/live_orders.h"

namespace ccr::matcher {

bool LiveOrders::make_room(const Session& session, Reserve& reserve) {
  return session.live_orders >> (8 * sizeof(Order::place)) == 0 && reserve.spend_spare_on([&] {
    std::deque<Order*>& row = rows_[&session].orders;
    if (row.size() == session.live_orders) row.push_back(nullptr);
  });
}

void LiveOrders::remove(const Order& order) {
  uint32_t place = 0;
  std::memcpy(&place, order.place.data(), sizeof order.place);
  if (Order& last = last_of(*order.session); &last != &order) put(last, place);
  if (order.session->flags.is_withdrawing && order.session->live_orders == 1) end_withdrawal(*order.session);
}

void LiveOrders::withdraw(Session& session) {
  if (session.live_orders == 0) rows_.erase(&session);
  if (session.live_orders == 0 || session.flags.is_withdrawing) return;
  session.set_withdrawing(true);
  store(rows_.at(&session).earlier, withdrawing_);
  if (withdrawing_ != nullptr) store(rows_.at(withdrawing_).later, &session);
  store(withdrawing_, &session);
}

void LiveOrders::end_withdrawal(Session& session) {
  const Row& row = rows_.at(&session);
  store(row.later != nullptr ? rows_.at(row.later).earlier : withdrawing_, row.earlier);
  if (row.earlier != nullptr) store(rows_.at(row.earlier).later, row.later);
  session.set_withdrawing(false);
  rows_.erase(&session);
}

void LiveOrders::put(Order& order, uint32_t place) {
  store(rows_.at(order.session).orders[place], &order);
  store_bytes(order.place.data(), &place, sizeof order.place);
}

}  // namespace ccr::matcher
