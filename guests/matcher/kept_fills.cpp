#include "guests/matcher/kept_fills.h"

namespace ccr::matcher {
namespace {

Fill*& link_after(FillQueue& queue, Fill* fill) { return fill != nullptr ? fill->next : queue.oldest; }

Fill& take_oldest(FillQueue& queue) {
  Fill& fill = *queue.oldest;
  store(queue.oldest, fill.next);
  if (queue.newest == &fill) store(queue.newest, nullptr);
  if (queue.passed == &fill) store(queue.passed, nullptr);
  return fill;
}

Fill& take_first_waiting(FillQueue& queue) {
  Fill& fill = *queue.last_waiting->next;
  store(queue.last_waiting->next, fill.next);
  if (queue.last_waiting == &fill) store(queue.last_waiting, nullptr);
  return fill;
}

void make_wait(FillQueue& queue, Fill& fill) {
  store(fill.sequence, Fill::kWaiting);
  store(fill.sent, false);
  store(fill.again, true);
  Fill* const last = queue.last_waiting;
  store(fill.next, last != nullptr ? last->next : &fill);
  if (last != nullptr) store(last->next, &fill);
  store(queue.last_waiting, &fill);
}

}  // namespace

Fill& KeptFills::add(const Fill& fill) {
  Fill& kept = slots_.take<Fill>();
  store_named(kept, fill);
  store(fill.order->kept_fills, fill.order->kept_fills + 1);
  FillQueue& queue = fill.order->session->fills;
  store(queue.size, queue.size + 1);
  return kept;
}

void KeptFills::append(FillQueue& queue, Fill& fill) {
  if (fill.sequence == Fill::kWaiting) return make_wait(queue, fill);
  store(fill.next, nullptr);
  store(link_after(queue, queue.newest), &fill);
  store(queue.newest, &fill);
  while (fill.sequence - queue.oldest->sequence >= kWindow) make_wait(queue, take_oldest(queue));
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
  Fill* const last = queue.last_waiting;
  while (queue.oldest != nullptr) make_wait(queue, take_oldest(queue));
  if (last != nullptr) store(queue.last_waiting, last);  // so those that had numbers come first
}

void KeptFills::number_batch(Session& session) {
  for (size_t count = 0; count < kBatch && has_waiting(session.fills); ++count) {
    Fill& fill = take_first_waiting(session.fills);
    store(fill.sequence, session.out.next_sequence);
    store(session.out.next_sequence, fill.sequence + 1);
    append(session.fills, fill);
  }
}

void KeptFills::take_receipt(FillQueue& queue, uint64_t sequence) {
  while (queue.oldest != nullptr && queue.oldest->sequence < sequence) {
    Fill& fill = take_oldest(queue);
    fill.sent ? release(fill) : make_wait(queue, fill);
  }
}

void KeptFills::release(Fill& fill) {
  Order& order = *fill.order;
  slots_.give_back(fill);
  store(order.kept_fills, order.kept_fills - 1);
  store(order.session->fills.size, order.session->fills.size - 1);
  orders_.retire_if_settled(order);
}

}  // namespace ccr::matcher
