// How far a surge raises the priority of a guest and of the thread that feeds it. No I/O; one thread.
//
// Every other stage takes larger batches when it is late, and so gets cheaper. A guest cannot: with only its
// fair share of a core, it is where the queue grows. So its boost rises with the age of that queue, which
// also lets the guest that is furthest behind go first. journal/burst-priority.md has the figures.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"

namespace ccr::pacing {

// In steps of niceness. A thread with none still gets a tenth of a core that it shares with such a one.
inline constexpr int kMostBoost = 10;

class Urgency {
 public:
  // Both counts are totals of one guest process.
  void on_fed(uint64_t events, Time now) {
    if (events <= (batches_.empty() ? consumed_ : batches_.back().events)) return;
    if (batches_.empty() || (now - batches_.back().fed >= kWaitPerStep && batches_.size() < kMostBatches))
      batches_.push_back({.fed = now});
    batches_.back().events = events;
  }
  void on_consumed(uint64_t events) {
    consumed_ = events;
    while (!batches_.empty() && batches_.front().events <= events) batches_.pop_front();
  }

  int boost(Time now) const {
    if (batches_.empty()) return 0;
    return static_cast<int>(std::min<int64_t>((now - batches_.front().fed) / kWaitPerStep, kMostBoost));
  }

 private:
  static constexpr Duration kWaitPerStep = 4ms;
  static constexpr size_t kMostBatches = 256;

  struct Batch {
    uint64_t events = 0;
    Time fed;
  };

  std::deque<Batch> batches_;
  uint64_t consumed_ = 0;
};

}  // namespace ccr::pacing
