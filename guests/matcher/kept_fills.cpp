#include "guests/matcher/kept_fills.h"

namespace ccr::matcher {
namespace {

Fill*& link_after(FillQueue& queue, Fill* fill) { return fill != nullptr ? fill->next : queue.oldest; }

void set_oldest(FillQueue& queue, Fill* fill) {
  Fill& before = *queue.oldest;
  store(queue.oldest, fill);
  if (!before.marks_doubt) return;
  store(before.marks_doubt, false);
  KeptFills::doubt(queue, before.doubted_until);
}

Fill& take_oldest(FillQueue& queue) {
  Fill& fill = *queue.oldest;
  set_oldest(queue, fill.next);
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

// A run of them, with no write to those within.
void make_wait(FillQueue& queue, Fill& first, Fill& last) {
  Fill* const before = queue.last_waiting;
  store(last.next, before != nullptr ? before->next : &first);
  if (before != nullptr) store(before->next, &first);
  store(queue.last_waiting, &last);
}

void make_wait_through(FillQueue& queue, Fill& last) {
  Fill& first = *queue.oldest;
  set_oldest(queue, last.next);
  if (queue.newest == &last) store(queue.newest, nullptr);
  if (queue.passed != nullptr && queue.passed->sequence <= last.sequence) store(queue.passed, nullptr);
  make_wait(queue, first, last);
}

}  // namespace

Fill& KeptFills::add(const Fill& fill) {
  Fill& kept = slots_.take<Fill>();
  store_named(kept, fill);
  store(fill.order->kept_fills, fill.order->kept_fills + 1);
  FillQueue& queue = fill.order->session->fills;
  store(queue.size, queue.size + 1);
  if (excess_of(queue) > 0) store(excess_, excess_ + 1);
  return kept;
}

void KeptFills::append(FillQueue& queue, Fill& fill) {
  if (fill.sequence == Fill::kWaiting) return make_wait(queue, fill, fill);
  store(fill.next, nullptr);
  store(link_after(queue, queue.newest), &fill);
  store(queue.newest, &fill);
  Fill* last_old = nullptr;
  Fill* old = queue.oldest;
  for (int64_t steps = 0; steps < kMostSteps && fill.sequence - old->sequence >= kWindow; ++steps)
    last_old = std::exchange(old, old->next);
  if (last_old != nullptr) make_wait_through(queue, *last_old);
}

int64_t KeptFills::seek(FillQueue& queue, uint64_t sequence) {
  Fill* passed = queue.passed != nullptr && queue.passed->sequence < sequence ? queue.passed : nullptr;
  Fill* next = link_after(queue, passed);
  int64_t steps = 0;
  for (; steps < kMostSteps && next != nullptr && next->sequence < sequence; ++steps)
    passed = std::exchange(next, next->next);
  if (passed != queue.passed) store(queue.passed, passed);
  return steps;
}

Fill* KeptFills::found(FillQueue& queue) { return link_after(queue, queue.passed); }

void KeptFills::unlink_found(FillQueue& queue) {
  const Fill* fill = found(queue);
  if (fill == queue.newest) store(queue.newest, queue.passed);
  queue.passed != nullptr ? store(queue.passed->next, fill->next) : set_oldest(queue, fill->next);
}

void KeptFills::doubt(FillQueue& queue, uint64_t sequence) {
  Fill* oldest = queue.oldest;
  if (oldest == nullptr || (oldest->marks_doubt && oldest->doubted_until >= sequence)) return;
  store(oldest->marks_doubt, true);
  store(oldest->doubted_until, sequence);
}

bool KeptFills::is_trusted(const FillQueue& queue, const Fill& fill) {
  if (fill.sent == Fill::Sent::kNo) return false;
  const uint64_t sent_at = fill.sent == Fill::Sent::kInResend ? fill.resent_at : fill.sequence + 1;
  return !queue.oldest->marks_doubt || sent_at > queue.oldest->doubted_until;
}

void KeptFills::unnumber(FillQueue& queue) {
  Fill* const last = queue.last_waiting;
  if (queue.newest != nullptr) make_wait_through(queue, *queue.newest);
  if (last != nullptr) store(queue.last_waiting, last);  // so those that had numbers come first
}

void KeptFills::number_batch(Session& session) {
  for (size_t count = 0; count < kBatch && has_waiting(session.fills); ++count) {
    Fill& fill = take_first_waiting(session.fills);
    store(fill.sent, Fill::Sent::kNo);
    store(fill.again, true);
    store(fill.sequence, session.out.next_sequence);
    store(session.out.next_sequence, fill.sequence + 1);
    append(session.fills, fill);
  }
}

void KeptFills::take_receipt(FillQueue& queue, uint64_t sequence) {
  for (size_t left = kMostPerReceipt;
       left > 0 && queue.oldest != nullptr && queue.oldest->sequence < sequence; --left) {
    const bool has_arrived = is_trusted(queue, *queue.oldest);
    Fill& fill = take_oldest(queue);
    has_arrived ? release(fill) : make_wait(queue, fill, fill);
  }
}

void KeptFills::release(Fill& fill) {
  Order& order = *fill.order;
  slots_.give_back(fill);
  store(order.kept_fills, order.kept_fills - 1);
  if (excess_of(order.session->fills) > 0) store(excess_, excess_ - 1);
  store(order.session->fills.size, order.session->fills.size - 1);
  orders_.retire_if_settled(order);
}

}  // namespace ccr::matcher
