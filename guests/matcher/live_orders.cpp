#include "guests/matcher/live_orders.h"

namespace ccr::matcher {

bool LiveOrders::make_room(const Session& session) try {
  if (session.live_orders >> (8 * sizeof(Order::place)) != 0) return false;
  std::deque<Order*>& row = rows_[&session];
  if (row.size() == session.live_orders) row.push_back(nullptr);
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

void LiveOrders::remove(const Order& order) {
  uint32_t place = 0;
  std::memcpy(&place, order.place.data(), sizeof order.place);
  if (Order& last = any_of(*order.session); &last != &order) put(last, place);
}

void LiveOrders::put(Order& order, uint32_t place) {
  store(rows_.at(order.session)[place], &order);
  store_bytes(order.place.data(), &place, sizeof order.place);
}

}  // namespace ccr::matcher
