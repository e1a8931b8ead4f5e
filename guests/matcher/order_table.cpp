#include "guests/matcher/order_table.h"

#include "guests/matcher/session.h"

namespace ccr::matcher {
namespace {

// Traders count their ClOrdIDs up. Adding the last byte after the hashing puts a run of them on one page.
uint32_t hash_of(const Session& session, std::string_view name) {
  if (name.empty()) return 0;
  return Name::hash(name.substr(0, name.size() - 1), session.hash) + static_cast<uint8_t>(name.back());
}

// Any function of the name would be safe. With this one, a trader that counts its ClOrdIDs up has each new
// one above all that are forgotten.
uint64_t rank_of(std::string_view name) {
  constexpr uint64_t kLimit = 1'000'000'000'000'000'000;
  uint64_t number = 0;
  for (const char digit : name) {
    if (digit >= '0' && digit <= '9') number = (number * 10 + (digit - '0')) % kLimit;
  }
  return number + 1;
}

}  // namespace

void OrderTable::prefetch(const Session& session, std::string_view name, Prefetch step) const {
  index_.prefetch(hash_of(session, name), step);
}

Order* OrderTable::find(const Session& session, std::string_view name) const {
  Order* order = find_or_former_name(session, name);
  return order != nullptr && !order->is_former_name() ? order : nullptr;
}

Order* OrderTable::find_or_former_name(const Session& session, std::string_view name) const {
  return index_.find(hash_of(session, name), [&](const Order& order) {
    return order.session == &session && order.name.view() == name;
  });
}

bool OrderTable::may_have_forgotten(const Session& session, std::string_view name) {
  return rank_of(name) <= session.highest_forgotten;
}

void OrderTable::note_forgotten(Session& session, std::string_view name) {
  if (const uint64_t rank = rank_of(name); rank > session.highest_forgotten)
    store(session.highest_forgotten, rank);
}

Order& OrderTable::add(Order order) {
  Order& slot = slots_.take<Order>();
  order.hash = hash_of(*order.session, order.name.view());
  store_named(slot, order);
  index_.insert(slot);
  return slot;
}

void OrderTable::rename(Order& order, std::string_view name, bool keep_former_name) {
  index_.erase(order);
  if (keep_former_name) {
    add_former_name(order, order.name.view());
  } else {
    note_forgotten(*order.session, order.name.view());
  }
  Order renamed = order;
  renamed.name = Name(name);
  renamed.hash = hash_of(*order.session, name);
  store_named(order, renamed);
  index_.insert(order);
}

void OrderTable::add_former_name(Order& order, std::string_view name) {
  Order former{.status = OrderStatus::kFormerName, .session = order.session, .name = Name(name)};
  former.previous = &order;
  push(former_names_, add(former));
  store(order.former_names, order.former_names + 1);
}

void OrderTable::forget(Order& order) {
  index_.erase(order);
  store(order.indexed, false);
}

void OrderTable::close(Order& order) {
  store(order.done_at, closed_);
  store(closed_, closed_ + 1);
  retire_if_settled(order);
}

void OrderTable::retire_if_settled(Order& order) {
  if (!order.live() && order.kept_fills == 0) push(done_, order);
}

// A former name points to its order, and so must go before it.
Order* OrderTable::evict() {
  return done_.size > 0 && done_.oldest->former_names == 0 ? &pop(done_) : evict_former_name();
}

// An order that waited for its fills or its former names stands behind later ones, so its place does not tell
// its age. The loop ends, since there are more orders than names.
Order* OrderTable::evict_surplus() {
  if (former_names_.size > kMinDoneOrders) return evict_former_name();
  while (done_.size > kMinDoneOrders && closed_ - done_.oldest->done_at > kMinDoneOrders) {
    Order& order = *done_.oldest;
    if (order.former_names == 0) return &pop(done_);
    store(done_, {static_cast<Order*>(order.next), done_.newest, done_.size - 1});
    push(done_, order);
  }
  return nullptr;
}

Order* OrderTable::evict_former_name() {
  if (former_names_.size == 0) return nullptr;
  Order& former = pop(former_names_);
  store(former.renamed().former_names, former.renamed().former_names - 1);
  return &former;
}

void OrderTable::push(Queue& queue, Order& order) {
  if (queue.size > 0) store(queue.newest->next, &order);
  store(queue, {queue.size > 0 ? queue.oldest : &order, &order, queue.size + 1});
}

Order& OrderTable::pop(Queue& queue) {
  Order& order = *queue.oldest;
  if (order.indexed) {
    index_.erase(order);
    note_forgotten(*order.session, order.name.view());
  }
  Order* next = queue.size > 1 ? static_cast<Order*>(order.next) : nullptr;
  store(queue, {next, queue.newest, queue.size - 1});
  if (queue.size > 1) {
    index_.prefetch(next->hash, Prefetch::kBucket);
    prefetch_lines(*static_cast<Order*>(next->next));
  }
  return order;
}

}  // namespace ccr::matcher
