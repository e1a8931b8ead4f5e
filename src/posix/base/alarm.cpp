#include "posix/base/alarm.h"

#include "posix/base/allocator.h"

namespace ccr::posix {
namespace {

constinit Lasting<Vector<Alarm*>> lasting_heap;
constexpr auto& heap = lasting_heap.value;
constinit Moment timer_due = kNever;

}  // namespace

void Alarm::set(Moment due) {
  const bool was_set = std::exchange(due_, due) != kNever;
  if (due != kNever) {
    if (!was_set) heap.push_back(this);
    settle(was_set ? place_ : heap.size() - 1);
    want_timer(due);
  } else if (was_set) {
    Alarm* const last = heap.back();
    heap.pop_back();
    if (last != this) last->settle(place_);
  }
}

// Moves up or down from `place`, to where it belongs.
void Alarm::settle(size_t place) {
  const auto go_to = [&place](size_t other) {
    heap[place] = heap[other];
    heap[place]->place_ = place;
    place = other;
  };
  while (place > 0 && due_ < heap[(place - 1) / 2]->due_) go_to((place - 1) / 2);
  for (size_t child = 2 * place + 1; child < heap.size(); child = 2 * place + 1) {
    if (child + 1 < heap.size() && heap[child + 1]->due_ < heap[child]->due_) ++child;
    if (due_ <= heap[child]->due_) break;
    go_to(child);
  }
  heap[place] = this;
  place_ = place;
}

void ring_alarms_until(Moment time) {
  while (!heap.empty() && heap[0]->due_ <= time) {
    Alarm& alarm = *heap[0];
    const Moment due = alarm.due_;
    alarm.set(kNever);
    alarm.ring(due);
  }
}

Moment next_alarm() { return heap.empty() ? kNever : heap[0]->due(); }

void ring_due_alarms() {
  if (timer_due == kNever || (runtime::is_timer_set() && !runtime::is_starting())) return;
  timer_due = kNever;
  ring_alarms_until(now());
  if (!heap.empty()) want_timer(heap[0]->due());
}

// A timer that is set too early is left alone, since an event loop moves its deadline with every request.
void want_timer(Moment due) {
  if (due >= timer_due) return;
  timer_due = due;
  ccr_set_timer(due == kAtOnce ? 0 : until(due).count());
}

}  // namespace ccr::posix
