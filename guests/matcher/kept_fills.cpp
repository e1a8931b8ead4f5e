#include "guests/matcher/kept_fills.h"

namespace ccr::matcher {
namespace {

Fill*& link_after(FillQueue& queue, Fill* fill) { return fill != nullptr ? fill->next : queue.oldest; }

Fill* seek_waiting(FillQueue& queue) {
  int64_t steps = 0;
  return KeptFills::has_waiting(queue) ? KeptFills::seek(queue, Fill::kWaiting, steps) : nullptr;
}

void make_wait(Fill& fill) {
  store(fill.sequence, Fill::kWaiting);
  store(fill.sent, false);
  store(fill.again, true);
}

}  // namespace

Fill& KeptFills::add(const Fill& fill) {
  Fill& kept = slots_.take<Fill>();
  store_named(kept, fill);
  store(fill.order->kept_fills, fill.order->kept_fills + 1);
  return kept;
}

void KeptFills::append(FillQueue& queue, Fill& fill) {
  Fill* const next = fill.sequence != Fill::kWaiting ? seek_waiting(queue) : nullptr;
  store(fill.next, next);
  store(link_after(queue, next != nullptr ? queue.passed : queue.newest), &fill);
  if (next == nullptr) store(queue.newest, &fill);
}

bool KeptFills::has_waiting(const FillQueue& queue) {
  return queue.newest != nullptr && queue.newest->sequence == Fill::kWaiting;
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
  for (Fill* fill = queue.oldest; fill != nullptr && fill->sequence < sequence; fill = fill->next) {
    if (fill->sent) store(fill->sent, false);
  }
}

void KeptFills::unnumber(FillQueue& queue) {
  for (Fill* fill = queue.oldest; fill != nullptr && fill->sequence != Fill::kWaiting; fill = fill->next)
    make_wait(*fill);
}

void KeptFills::number_batch(Session& session) {
  Fill* fill = seek_waiting(session.fills);
  for (size_t count = 0; fill != nullptr && count < kBatch; ++count, fill = fill->next) {
    store(fill->sequence, session.out.next_sequence);
    store(session.out.next_sequence, fill->sequence + 1);
  }
}

void KeptFills::take_receipt(FillQueue& queue, uint64_t sequence) {
  while (queue.oldest != nullptr && queue.oldest->sequence < sequence) {
    Fill& fill = *queue.oldest;
    store(queue.passed, nullptr);
    unlink_found(queue);
    if (fill.sent) {
      release(fill);
    } else {
      make_wait(fill);
      append(queue, fill);
    }
  }
}

void KeptFills::release(Fill& fill) {
  Order& order = *fill.order;
  slots_.give_back(fill);
  store(order.kept_fills, order.kept_fills - 1);
  orders_.retire_if_settled(order);
}

}  // namespace ccr::matcher
