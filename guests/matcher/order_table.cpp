#include "guests/matcher/order_table.h"

#include "guests/matcher/session.h"

namespace ccr::matcher {
namespace {

// Traders count their ClOrdIDs up. Adding the last byte after the hashing puts a run of them on one page.
uint32_t hash_of(const Session& session, std::string_view name) {
  if (name.empty()) return 0;
  return Name::hash(name.substr(0, name.size() - 1), session.hash) + static_cast<uint8_t>(name.back());
}

}  // namespace

void OrderTable::prefetch(const Session& session, std::string_view name, Prefetch step) const {
  index_.prefetch(hash_of(session, name), step);
}

Order* OrderTable::find(const Session& session, std::string_view name) const {
  return index_.find(hash_of(session, name), [&](const Order& order) {
    return order.session == &session && order.name.view() == name;
  });
}

Order* OrderTable::add(Order order) {
  Order* slot = take_slot();
  if (slot == nullptr) return nullptr;
  order.hash = hash_of(*order.session, order.name.view());
  store_named(*slot, order);
  index_.insert(*slot);
  return slot;
}

void OrderTable::rename(Order& order, std::string_view name) {
  index_.erase(order);
  Order renamed = order;
  renamed.name = Name(name);
  renamed.hash = hash_of(*order.session, name);
  store_named(order, renamed);
  index_.insert(order);
}

void OrderTable::forget(Order& order) {
  index_.erase(order);
  store(order.indexed, false);
}

void OrderTable::retire(Order& order) {
  if (done_.size > 0) store(done_.newest->next, &order);
  store(done_, {done_.size > 0 ? done_.oldest : &order, &order, done_.size + 1});
}

Order* OrderTable::take_slot() {
  if (done_.size <= kMinDoneOrders) {
    Order* fresh = pool_.take();
    if (fresh != nullptr || done_.size == 0) return fresh;
  }
  Order* slot = done_.oldest;
  if (slot->indexed) index_.erase(*slot);
  Order* next = done_.size > 1 ? static_cast<Order*>(slot->next) : nullptr;
  store(done_, {next, done_.newest, done_.size - 1});
  if (done_.size > 1) {
    index_.prefetch(next->hash, Prefetch::kBucket);
    prefetch_lines(*static_cast<Order*>(next->next));
  }
  return slot;
}

}  // namespace ccr::matcher
