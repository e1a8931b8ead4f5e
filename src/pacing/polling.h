// When a process's event loops poll in place of sleeping. A sleeping thread takes tens of microseconds to
// wake, and now and then milliseconds, but a polling one takes a whole core. journal/polling.md has the
// figures. No promise rests on any of this. No I/O; one thread at a time.
#pragma once

#include <cstddef>
#include <optional>
#include <random>

#include "pacing/epochs.h"

namespace ccr::pacing {

// A workload whose tick is longer than this is short of cores already, so none of its loops polls. If some
// workloads on a machine did, the others would pay for it.
inline constexpr Duration kLongestTickToPoll = 600us;

// Whether one loop's work comes thick enough to poll for. Heartbeats alone never do.
class Traffic {
 public:
  explicit Traffic(Duration short_gap = 1ms) : short_gap_(short_gap) {}

  void on_work(Time now);
  bool is_thick() const;

 private:
  Duration short_gap_;
  Time last_work_{};
  int credit_ = 0;
};

// How long the loops that share a poller wait for each other's turns.
class Crowding {
 public:
  enum class Level : uint8_t {
    kRoomy,
    kTight,    // another poller would help
    kCrowded,  // sleeping would be quicker
  };

  // A round gave each of those loops a turn. Returns a verdict every few milliseconds.
  std::optional<Level> on_round(Time began, Time ended, size_t loops);

 private:
  Time since_{};
  double weighted_seconds_ = 0;
};

// How many pollers a process may have. Processes on one machine do not know of each other. Each sees how busy
// the cores are, and takes or gives up a poller by chance, so that they do not all move at once.
class PollerRation {
 public:
  PollerRation(size_t cores, uint64_t seed) : cores_(cores), random_(seed) {}

  // `core_use` is the busy part of the cores lately, pollers included.
  void update(double core_use, size_t in_use, bool wants_more, Time now);
  // A poller was kept from running, as by a limit on the process's CPU time.
  void on_stall(Time now);
  size_t allowed() const { return allowed_; }

 private:
  bool by_chance(double excess);

  size_t cores_;
  std::mt19937_64 random_;
  size_t allowed_ = 0;
  Duration rest_{};
  Time rest_until_{};
};

}  // namespace ccr::pacing
