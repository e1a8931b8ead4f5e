// What peers::Beats tells one process of one peer: the shipped rules at both ends, which take turns.
#pragma once

#include "protocol/liveness/beat_count.h"
#include "tests/sim/machine.h"

namespace ccr::sim {

class Beats {
 public:
  Beats(World& world, Process& asker, Machine& host, std::function<bool()> is_stuck)
      : world_(world), asker_(asker), near_{asker.machine()}, far_{host}, is_stuck_(std::move(is_stuck)) {}

  bool vouch();

 private:
  struct End {
    Machine& machine;
    protocol::BeatCount count{};
  };

  static bool beat(End& from, End& to);  // returns whether it arrived
  void schedule();
  void take_turn(Time due);

  World& world_;
  Process& asker_;
  End near_;
  End far_;
  std::function<bool()> is_stuck_;
  protocol::BeatDelays delays_;
  Duration phase_{};  // of the far end's turns
  std::optional<Time> asked_;
  bool is_named_ = false;
  bool holds_ = false;
};

}  // namespace ccr::sim
