// Sets the tick on which a primary's gateways read their clients, and knows when a batch of theirs is due.
// It only saves work: no promise rests on it. No I/O; one thread.
//
// An epoch costs far more than a request, so there should be one for each tick, however many gateways there
// are. The shorter the tick, the less a request waits for it, until epochs take so much CPU that threads
// queue for cores. So the tick is as short as leaves this thread hardly waiting for one. While it polls
// and its replicas are near, there is no tick.
#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "pacing/cadence.h"
#include "pacing/epochs.h"

namespace ccr::pacing {

class Metronome {
 public:
  static constexpr Duration kShortest = kShortestTick;
  static constexpr Duration kLongest = 16ms;

  // A batch of input has come. Returns what to tell that gateway, if it is time to.
  std::optional<Cadence> on_batch(uint64_t id, Time now);

  void on_own_input(Time now) { last_batch_ = now; }  // from the workload's address

  // An epoch's replies were held for that long.
  void on_release(Duration held) { quickest_hold_ = std::min(quickest_hold_, held); }

  void on_surge() { has_surged_ = true; }  // while it lasts

  bool wants_sample(Time now) const { return last_batch_ >= next_sample_ && now >= next_sample_; }
  // `waited_for_cpu` is this thread's total, and `core_use` the busy part of the machine since the last
  // sample.
  void sample(Duration waited_for_cpu, double core_use, Time now);

  // Fits epochs to the tick. If a gateway's batch is about to come, returns until when the open one waits.
  std::optional<Time> pace(Pacing& pacing, bool polls, Time now);
  std::optional<Time> awaited_until(Time now) const;
  Duration period() const;  // 0 while there is no tick
  bool affords_polling() const;
  bool has_far_replicas() const;

 private:
  struct Gateway {
    Time last_batch{};
    int punctual_batches = 0;  // in a row, each about a period after the one before
    Time told{};
    Duration told_period{};
  };

  Duration spacing_{};  // of epochs, at the least
  bool polls_ = false;
  Duration ideal_ = 1ms;
  Duration period_ = ideal_;
  std::map<uint64_t, Gateway> gateways_;
  Time last_batch_{};
  Time sampled_{};
  Time next_sample_{};
  Duration waited_{};
  double last_excess_ = 1;
  bool has_surged_ = false;                   // since the last sample
  Duration quickest_hold_ = Duration::max();  // since the last sample
};

}  // namespace ccr::pacing
