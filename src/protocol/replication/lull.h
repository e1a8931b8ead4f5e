// When a primary rests (Q1). It offers that in a heartbeat, and sleeps once every replica has answered. Each
// round repeats this. No lease is extended, so nothing can be released on the strength of a rest.
#pragma once

#include "protocol/replication/status.h"

namespace ccr::protocol {

class Lull {
 public:
  Lull(const Context& context, Followers& followers, Time now);

  void disturb() { is_disturbed_ = true; }  // it wakes at its next tick, and stays awake for a while
  void hurry_round() { next_round_ = {}; }

  // A tick calls these three in turn, around its sending. `is_idle`: no input, output or change is under way.
  // If it has just woken, the first returns when its next heartbeat is due.
  std::optional<Time> wake(bool is_idle, Index last, Time now);
  // Only for a heartbeat, and returns whether that offers a rest.
  bool offer(bool is_idle, const std::function<Status()>& status, Time now);
  // If it sleeps, this returns the time of its next round.
  std::optional<Time> sleep(bool is_idle, const std::function<Status()>& status, Time now);

  bool lasts() const { return state_ != State::kAwake; }
  // That of the last round, while only the rest keeps the replicas' answers from being fresh.
  std::optional<Status> presumed_status(Time now) const;

 private:
  enum class State : uint8_t { kAwake, kOffered, kAsleep };

  bool is_vouched_for() const;
  bool allows(const Status& status) const;

  Context context_;
  Followers& followers_;
  State state_ = State::kAwake;
  bool is_disturbed_ = false;
  Index last_ = 0;
  uint64_t version_ = 0;
  Time busy_until_;
  Time next_round_{};
  Time woke_{};  // or will, at the latest
  Status status_{};
};

}  // namespace ccr::protocol
