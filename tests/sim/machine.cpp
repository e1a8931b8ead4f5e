#include "tests/sim/machine.h"

#include <utility>

namespace ccr::sim {

Time Machine::clock() const { return set_to_ + (world_.now() - set_at_) * percent_ / 100; }

Duration Machine::until(Time reading) const {
  return std::clamp<Duration>(reading - clock(), 0s, 1h) * 100 / percent_;
}

void Machine::reset_clock() {
  set_at_ = world_.now();
  set_to_ = Time(world_.random.between(10s, 1000s));
}

void Machine::bend_clock(Duration jump, int64_t percent) {
  set_to_ = clock() + jump;
  set_at_ = world_.now();
  percent_ = percent;
}

void Machine::resume() {
  paused_ = false;
  for (const Action& action : std::exchange(backlog_, {})) action();
}

void Process::end_batch() {
  if (!alive_) return;
  if (world_.random.one_in(8))
    return set_alarm(world_.random.between(1us, 200us));  // more may join the batch
  const Time due = step(now());
  due_ = Time::max();
  step_due_ = world_.now() + machine_.until(due);
  set_alarm(machine_.until(due) + 20us);
}

void Process::set_alarm(Duration delay) {
  due_ = std::min(due_, world_.now() + delay);
  if (alarm_ <= due_) return;
  alarm_ = due_;
  world_.after(due_ - world_.now(), [this] { on_alarm(); });
}

void Process::on_alarm() {
  if (world_.now() != alarm_) return;
  alarm_ = Time::max();
  if (world_.now() < due_) return set_alarm(due_ - world_.now());
  due_ = Time::max();
  handle([] {});
}

}  // namespace ccr::sim
