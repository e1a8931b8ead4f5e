// Tells the host how long the guest works, from the readings of the clock that its loop takes anyway.
#pragma once

#include <utility>

#include "guest/system.h"

namespace ccr::guest {

class WorkMeter {
 public:
  enum class Work : uint8_t { kNone, kCallback, kEpoch };

  void note(Work work) { work_ = work; }  // of this turn
  void begin_turn(Time now) {
    const Duration took = now - std::exchange(began_, now);
    const Work work = std::exchange(work_, Work::kNone);
    if (work == Work::kNone) return;
    count(shared().status.busy_ns, took.count());
    if (work != Work::kCallback || (took <= longest_ && now < keep_until_)) return;
    longest_ = took;
    keep_until_ = now + 1s;
    shared().status.longest_callback_ns.store(took.count(), std::memory_order_relaxed);
  }

 private:
  Work work_ = Work::kNone;
  Time began_;
  Duration longest_{};
  Time keep_until_;
};

}  // namespace ccr::guest
