// The rules of the beats between two processes, which stand for the heartbeats of all their resting copies
// (Q2). Each process sends and reads once in kBeatInterval.
#pragma once

#include <algorithm>

#include "protocol/timing.h"

namespace ccr::protocol {

// One end of a link. Silence is counted, and not timed, so that this process's own stall blames nobody.
class BeatCount {
 public:
  void on_beat(bool is_heard) {
    turns_ = 0;
    is_heard_ = is_heard;
  }
  void on_turn() { turns_ = std::min(turns_ + 1, kHopeless); }  // after reading

  bool hears() const { return turns_ <= kMissedBeats; }
  bool is_mutual() const { return hears() && is_heard_; }
  bool is_hopeless() const { return turns_ == kHopeless; }

 private:
  static constexpr int kHopeless = 3s / kBeatInterval;

  int turns_ = kMissedBeats + 1;  // since the last beat, with the one that read it
  bool is_heard_ = false;
};

// A resting copy wakes too seldom to notice that its process keeps stalling. One stall alone does not count.
class BeatDelays {
 public:
  void on_turn(Duration late) {
    lost_ = std::clamp<Duration>(lost_ + std::min(late, kTelling) - kForgiven, 0ns, 2 * kTelling);
  }
  bool keeps_stalling() const { return lost_ >= kTelling; }

 private:
  static constexpr Duration kForgiven = 5ms;
  static constexpr Duration kTelling = 60ms;

  Duration lost_{};
};

}  // namespace ccr::protocol
