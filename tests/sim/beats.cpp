#include "tests/sim/beats.h"

#include <utility>

namespace ccr::sim {

using protocol::kBeatInterval;

bool Beats::vouch() {
  if (!std::exchange(asked_, world_.now())) {
    near_.count = far_.count = {};
    phase_ = world_.random.between(0ms, kBeatInterval);
    schedule();
  }
  return holds_;
}

bool Beats::beat(End& from, End& to) {
  if (!from.machine.running || from.machine.paused()) return false;
  from.count.on_turn();
  if (!from.machine.reaches(to.machine) || from.machine.refused.contains(&to.machine) || from.machine.queue ||
      to.machine.queue) {
    return false;
  }
  to.count.on_beat(from.count.hears());
  return true;
}

void Beats::schedule() {
  world_.after(phase_, [this] {
    if (beat(far_, near_)) is_named_ = is_stuck_();
  });
  world_.after(kBeatInterval, [this, due = world_.now() + kBeatInterval] { take_turn(due); });
}

void Beats::take_turn(Time due) {
  if (!asker_.alive()) return;
  if (near_.machine.paused()) return near_.machine.on_resume([this, due] { take_turn(due); });
  delays_.on_turn(world_.now() - due);
  beat(near_, far_);
  if (due - *asked_ >= 10s) asked_.reset();
  if (asked_) schedule();
  const bool holds = asked_ && near_.count.is_mutual() && !is_named_ && !delays_.keeps_stalling();
  if (std::exchange(holds_, holds) && !holds) asker_.handle([] {});
}

}  // namespace ccr::sim
