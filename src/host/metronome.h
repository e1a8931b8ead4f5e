// Sets the tick on which a primary's gateways read their clients, and knows when a batch of theirs is due.
// It only saves work: no promise rests on it. No I/O; one thread.
//
// An epoch costs far more than a request, so there should be one for each tick, however many gateways there
// are. The shorter the tick, the less a request waits for it, until epochs take so much CPU that threads
// queue for cores. So the tick is as short as leaves this thread hardly waiting for one.
#pragma once

#include <map>

#include "protocol/messages.h"

namespace ccr::host {

class Metronome {
 public:
  static constexpr Duration kShortest = 500us;
  static constexpr Duration kLongest = 16ms;

  // A batch of input has come. Returns what to tell that gateway, if it is time to.
  std::optional<protocol::Cadence> on_batch(protocol::GatewayId id, Time now);

  // An epoch's replies were held for that long.
  void on_release(Duration held) { quickest_hold_ = std::min(quickest_hold_, held); }

  bool wants_sample(Time now) const { return last_batch_ >= next_sample_ && now >= next_sample_; }
  // `waited_for_cpu` is this thread's total, and `core_use` the busy part of the machine since the last
  // sample.
  void sample(Duration waited_for_cpu, double core_use, Time now);

  Duration period() const { return period_; }

  // If a gateway's batch is about to come, until when the open epoch should wait for it.
  std::optional<Time> awaited_until(Time now) const;

 private:
  struct Gateway {
    Time last_batch{};
    int punctual_batches = 0;  // in a row, each about a period after the one before
    Time told{};
    Duration told_period{};
  };

  Duration shortest_ = kShortest;
  Duration ideal_ = 1ms;
  Duration period_ = ideal_;
  std::map<protocol::GatewayId, Gateway> gateways_;
  Time last_batch_{};
  Time sampled_{};
  Time next_sample_{};
  Duration waited_{};
  double last_excess_ = 1;
  Duration quickest_hold_ = Duration::max();  // since the last sample
};

}  // namespace ccr::host
