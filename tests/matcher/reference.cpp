#include "tests/matcher/reference.h"

#include <fmt/format.h>

#include <algorithm>

namespace ccr::testing {

Reference::Order* Reference::find(size_t session, const std::string& id) {
  const auto found = std::ranges::find_if(
      orders_, [&](const Order& order) { return order.session == session && order.id == id; });
  return found != orders_.end() ? &*found : nullptr;
}

bool Reference::is_live(size_t session, const std::string& id) {
  const Order* order = find(session, id);
  return order != nullptr && order->leaves() > 0;
}

Reference::Order& Reference::add_last(const Order& order) {
  orders_.remove_if(
      [&](const Order& other) { return other.session == order.session && other.id == order.id; });
  return orders_.emplace_back(order);
}

void Reference::enter(const Order& order) {
  if (is_live(order.session, order.id)) return expected[order.session].push_back("150=8|103=6");
  report(order, "150=0");
  execute(add_last(order));
}

Reference::Order* Reference::find_to_change(const Order& request, const std::string& original_id) {
  Order* order = find(request.session, original_id);
  const int reason = order == nullptr                       ? 1
                     : order->leaves() == 0                 ? 0
                     : is_live(request.session, request.id) ? 6
                                                            : -1;
  if (reason < 0) return order;
  expected[request.session].push_back(fmt::format("35=9|102={}", reason));
  return nullptr;
}

void Reference::cancel(const Order& request, const std::string& original_id) {
  Order* order = find_to_change(request, original_id);
  if (order == nullptr) return;
  order->canceled = true;
  report(*order, fmt::format("150=4|11={}|41={}", request.id, original_id));
}

void Reference::replace(const Order& request, const std::string& original_id) {
  Order* order = find_to_change(request, original_id);
  if (order == nullptr) return;
  if (request.quantity <= order->filled) return expected[request.session].push_back("35=9|102=99");
  const bool keeps_place = request.price == order->price && request.quantity < order->quantity;
  orders_.remove_if(
      [&](const Order& other) { return other.session == request.session && other.id == request.id; });
  order->id = request.id;
  order->price = request.price;
  order->quantity = request.quantity;
  report(*order, "150=5|41=" + original_id);
  if (!keeps_place) execute(add_last(Order(*order)));
}

void Reference::status(const Order& request) {
  const Order* order = find(request.session, request.id);
  if (order == nullptr) return expected[request.session].push_back("150=I|39=8");
  if (order->leaves() == 0) return report(*order, "150=I");
  report(*order, fmt::format("150=I|1={}|58=position={} other=0", order->account,
                             positions_[{order->account, order->symbol}]));
}

std::vector<Reference::Order*> Reference::matches(const Order& incoming) {
  const auto cost = [&](const Order* order) { return incoming.buys ? order->price : -order->price; };
  std::multimap<int64_t, Order*> by_cost;  // equal keys stay in order of arrival
  for (Order& other : orders_) {
    const bool opposite =
        other.leaves() > 0 && other.symbol == incoming.symbol && other.buys != incoming.buys;
    if (opposite && (incoming.price == 0 || cost(&other) <= cost(&incoming)))
      by_cost.emplace(cost(&other), &other);
  }
  std::vector<Order*> found(by_cost.size());
  std::ranges::transform(by_cost, found.begin(), [](const auto& entry) { return entry.second; });
  return found;
}

void Reference::execute(Order& order) {
  std::vector<Order*> others = matches(order);
  int64_t available = 0;
  for (const Order* other : others) available += other->leaves();
  if (order.time_in_force == '4' && available < order.quantity) others.clear();

  for (Order* other : others) {
    const int64_t quantity = std::min(order.leaves(), other->leaves());
    if (quantity == 0) break;
    for (Order* side : {&order, other}) {
      side->filled += quantity;
      positions_[{side->account, side->symbol}] += side->buys ? quantity : -quantity;
      report(*side, fmt::format("150=F|32={}|31={}|1={}", quantity, other->price, side->account));
    }
  }
  if (order.leaves() > 0 && (order.price == 0 || order.time_in_force != '0')) {
    order.canceled = true;
    report(order, "150=4");
  }
}

void Reference::report(const Order& order, const std::string& fields) {
  const int status = order.canceled ? 4 : order.leaves() == 0 ? 2 : order.filled > 0 ? 1 : 0;
  expected[order.session].push_back(fmt::format("35=8|11={}|55={}|39={}|38={}|14={}|151={}|{}", order.id,
                                                order.symbol, status, order.quantity, order.filled,
                                                order.leaves(), fields));
}

}  // namespace ccr::testing
