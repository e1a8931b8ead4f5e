// How long a primary has been in each state other than `protected`. No I/O; one thread.
#pragma once

#include "control/messages.h"
#include "protocol/timing.h"

namespace ccr::copy {

class StateClock {
 public:
  using State = control::State;

  explicit StateClock(Time now) : looked_(now), since_(now) {}

  bool is_due(Time now) const { return now - looked_ >= 2ms; }
  // As in `ccr status`, one late heartbeat is not yet a hold.
  void on_state(State state, Time now) {
    if (state_ == State::kUnprotected) unprotected_ += now - looked_;
    if (state_ == State::kHolding)
      holding_ += std::max(0ns, now - std::max(looked_, since_ + protocol::kHeartbeatInterval));
    state = std::max(state, State::kHolding);  // replies wait while it is down too
    if (std::exchange(state_, state) != state) since_ = now;
    looked_ = now;
  }

  Duration unprotected() const { return unprotected_; }
  Duration holding() const { return holding_; }

 private:
  State state_ = State::kHolding;
  Time looked_;
  Time since_;
  Duration unprotected_{};
  Duration holding_{};
};

}  // namespace ccr::copy
