// Keeps each fill, and with it its order, until its trader is known to have the report. Only `take_receipt`
// lets go of one: no time, traffic or want of memory does.
#pragma once

#include "guests/matcher/order_table.h"
#include "guests/matcher/session.h"

namespace ccr::matcher {

class KeptFills {
 public:
  // So many get new numbers at a time. A gateway holds that much for a slow reader, and a connection that
  // breaks loses no more progress.
  static constexpr size_t kBatch = 4096;
  // A fill that is so many numbers older than the newest waits for a new one.
  static constexpr uint64_t kWindow = 1 << 20;
  static constexpr int64_t kMostSteps = 4096;         // of one walk
  static constexpr size_t kMostPerReceipt = 1 << 16;  // the others need the next

  // Any trader has some fills on their way, so the first are not held against it.
  static uint64_t excess_of(const FillQueue& queue) {
    return queue.size - std::min<uint64_t>(queue.size, 4096);
  }
  uint64_t excess() const { return excess_; }  // of all sessions

  KeptFills(Slots& slots, OrderTable& orders) : slots_(slots), orders_(orders) {}

  // Copies it into a slot, which must be available. The copy is in no queue yet.
  Fill& add(const Fill& fill);
  static void append(FillQueue& queue, Fill& fill);  // its number is the highest, or kWaiting
  static bool has_waiting(const FillQueue& queue) { return queue.last_waiting != nullptr; }

  static void for_each(const FillQueue& queue, auto visit) {
    for (const Fill* fill = queue.oldest; fill != nullptr; fill = fill->next)
      visit(*fill, is_trusted(queue, *fill));
    for (const Fill* fill = queue.last_waiting; fill != nullptr;) {
      Fill waiting = *(fill = fill->next);
      waiting.sequence = Fill::kWaiting;
      visit(waiting, false);
      if (fill == queue.last_waiting) break;
    }
  }

  // Searches for the oldest whose number is `sequence` or above, and returns its steps. They are few while
  // `sequence` rises from call to call. After kMostSteps it stops, and the next call goes on.
  static int64_t seek(FillQueue& queue, uint64_t sequence);
  static Fill* found(FillQueue& queue);  // null if there is none
  static void unlink_found(FillQueue& queue);

  // Takes all that was sent before the message with the number `sequence` as never sent.
  static void doubt(FillQueue& queue, uint64_t sequence);
  static bool is_trusted(const FillQueue& queue, const Fill& fill);  // it was sent, and no doubt covers that

  // For when numbers start again: all wait for new ones.
  static void unnumber(FillQueue& queue);

  // Gives the session's next numbers to a batch of those that wait, for a resend to bring.
  static void number_batch(Session& session);

  // The trader has taken its messages in order, up to the number `sequence`. Of the fills before that, those
  // that were sent go, and the others wait for new numbers.
  void take_receipt(FillQueue& queue, uint64_t sequence);

 private:
  void release(Fill& fill);

  Slots& slots_;
  OrderTable& orders_;
  uint64_t excess_ = 0;
};

}  // namespace ccr::matcher
