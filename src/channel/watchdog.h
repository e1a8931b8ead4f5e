// Notices that a guest has died or hangs, and says why. Used by the thread that owns the guest.
#pragma once

#include "channel/child.h"

namespace ccr::channel {

class Watchdog {
 public:
  Watchdog(const Child& child, Duration hang_limit) : child_(child), hang_limit_(hang_limit) {}

  // The guest is killed if this finds anything. Only a `serving` guest can hang.
  std::optional<Crash> check(Time now, bool serving);
  void set_hang_limit(Duration limit) { hang_limit_ = limit; }
  void condemn(std::string reason) { verdict_ = verdict_.value_or(std::move(reason)); }

 private:
  std::optional<std::string> find_death(Time now);
  bool is_hung(Time now);

  const Child& child_;
  Duration hang_limit_;
  std::optional<std::string> verdict_;
  Time next_wait_;
  Time last_look_;
  uint64_t last_turn_ = 0;
  std::optional<Time> working_since_;  // on a callback of that turn
  Duration stuck_{};                   // awake, in that one turn of its loop
};

std::string system_call_name(int number);

}  // namespace ccr::channel
