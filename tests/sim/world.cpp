#include "tests/sim/world.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

// Takes the place of the one in src/base, so that a broken invariant fails its seed and the others go on.
void ccr::check_failed(const char* condition, const char* file, int line) {
  throw sim::Violation(fmt::format("broken invariant at {}:{}: {}", file, line, condition));
}

namespace ccr::sim {

uint64_t Random::next() {
  uint64_t value = state_ += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

void World::after(Duration delay, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_slots_.back()] = std::move(action);
  heap_.push_back({now_ + delay, ++scheduled_, free_slots_.back()});
  free_slots_.pop_back();
  std::ranges::push_heap(heap_, std::greater());
}

void World::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (!heap_.empty() && heap_.front().time <= end) {
    std::ranges::pop_heap(heap_, std::greater());
    const Scheduled next = heap_.back();
    heap_.pop_back();
    now_ = next.time;
    const Action action = std::move(actions_[next.slot]);
    free_slots_.push_back(next.slot);
    action();
  }
  now_ = end;
}

}  // namespace ccr::sim
