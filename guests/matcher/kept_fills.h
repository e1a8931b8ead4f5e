// Keeps each fill, and with it its order, until its trader is known to have the report. No other session's
// traffic displaces it.
#pragma once

#include "guests/matcher/order_table.h"
#include "guests/matcher/session.h"

namespace ccr::matcher {

class KeptFills {
 public:
  KeptFills(Slots& slots, OrderTable& orders) : slots_(slots), orders_(orders) {}

  // Copies it into a slot, which must be available. The copy is in no queue yet.
  Fill& add(const Fill& fill);
  static void append(FillQueue& queue, Fill& fill);

  // The oldest whose number is `sequence` or above, or null. It adds its steps to `steps`, which are few
  // while `sequence` rises from call to call.
  static Fill* seek(FillQueue& queue, uint64_t sequence, int64_t& steps);
  static void unlink_found(FillQueue& queue);  // what `seek` has just returned

  // Takes those before the number `sequence` as never sent.
  static void doubt(FillQueue& queue, uint64_t sequence);

  // Goes through the oldest fills, for as long as `is_due`. It lets go of those for which `has_arrived`, and
  // gives the others the session's next numbers, so that a resend brings them.
  void settle(Session& session, auto is_due, auto has_arrived) {
    FillQueue& queue = session.fills;
    const Fill* const last = queue.newest;
    for (bool more = last != nullptr; more && is_due(*queue.oldest);) {
      Fill& fill = *queue.oldest;
      more = &fill != last;
      store(queue.passed, nullptr);
      unlink_found(queue);
      has_arrived(fill) ? release(fill) : renumber(session, fill);
    }
  }

 private:
  void release(Fill& fill);
  static void renumber(Session& session, Fill& fill);

  Slots& slots_;
  OrderTable& orders_;
};

}  // namespace ccr::matcher
