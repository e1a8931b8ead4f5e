// Tells which replica stays far later than all the others, and whether a recruit does better (L7). The
// replicas race for one entry at a time. Long waits weigh most, since they make a p99. Pure; one thread.
// journal/late-replicas.md has the measurements.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/record/record.h"

namespace ccr::protocol {

class Race {
 public:
  struct Runner {
    CopyId id = 0;
    Index held = 0;
    Duration round_trip{};    // which is no lateness
    bool is_recruit = false;  // it is compared only with the straggler
    bool is_excused = false;  // its link is short, so this second says nothing of it
  };

  // With each answer, and each hurried heartbeat.
  void tick(std::span<const Runner> runners, Index last, Time now);
  // Of the primary. A replica that is no later than that may be on a host that is no worse.
  void on_own_stall(Duration stall);

  CopyId straggler(Time now) const;  // or 0
  // In the same rounds, within the last second or two, it was clearly quicker than the straggler.
  bool has_beaten_straggler(CopyId recruit) const;

 private:
  struct Lane {
    Runner runner;
    bool is_in_round = false;
    std::optional<Duration> wait{};  // in this round
    // In this second: squared waits, each times the length of its round, in cubic seconds.
    double cost = 0;
    double stragglers_cost = 0;  // in a recruit's rounds
    Duration raced{};
    bool was_excused = false;
    bool has_won = false;  // the last second
  };

  void follow(std::span<const Runner> runners);
  void begin_round(Index last, Time now);
  void end_round(Time now);
  void judge_second(Duration length);
  bool wins(const Lane& recruit) const;

  std::vector<Lane> lanes_;
  Index goal_ = 0;
  std::optional<Time> round_began_;  // put off by the primary's stalls
  Time ticked_{};
  Time second_began_{};
  int rounds_ = 0;
  double own_cost_ = 0;  // as a lane's

  CopyId suspect_ = 0;
  double evidence_ = 0;  // against it
  bool is_convicted_ = false;
};

}  // namespace ccr::protocol
