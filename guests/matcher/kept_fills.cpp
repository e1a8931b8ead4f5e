#include "guests/matcher/kept_fills.h"

namespace ccr::matcher {
namespace {

Fill*& link_after(FillQueue& queue, Fill* fill) { return fill != nullptr ? fill->next : queue.oldest; }

}  // namespace

Fill& KeptFills::add(const Fill& fill) {
  Fill& kept = slots_.take<Fill>();
  store_named(kept, fill);
  store(fill.order->kept_fills, fill.order->kept_fills + 1);
  return kept;
}

void KeptFills::append(FillQueue& queue, Fill& fill) {
  store(fill.next, nullptr);
  store(link_after(queue, queue.newest), &fill);
  store(queue.newest, &fill);
}

Fill* KeptFills::seek(FillQueue& queue, uint64_t sequence, int64_t& steps) {
  Fill* passed = queue.passed != nullptr && queue.passed->sequence < sequence ? queue.passed : nullptr;
  Fill* found = link_after(queue, passed);
  for (; found != nullptr && found->sequence < sequence; ++steps) passed = std::exchange(found, found->next);
  if (passed != queue.passed) store(queue.passed, passed);
  return found;
}

void KeptFills::unlink_found(FillQueue& queue) {
  Fill*& link = link_after(queue, queue.passed);
  if (link == queue.newest) store(queue.newest, queue.passed);
  store(link, link->next);
}

void KeptFills::doubt(FillQueue& queue, uint64_t sequence) {
  for (Fill* fill = queue.oldest; fill != nullptr && fill->sequence < sequence; fill = fill->next)
    store(fill->sent, false);
}

void KeptFills::release(Fill& fill) {
  Order& order = *fill.order;
  slots_.give_back(fill);
  store(order.kept_fills, order.kept_fills - 1);
  orders_.retire_if_settled(order);
}

void KeptFills::renumber(Session& session, Fill& fill) {
  store(fill.sequence, session.out.next_sequence);
  store(fill.position, 0);
  store(fill.sent, false);
  store(fill.again, true);
  store(session.out.next_sequence, fill.sequence + 1);
  append(session.fills, fill);
}

}  // namespace ccr::matcher
