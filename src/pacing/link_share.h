// How a receiving host divides its link. Every flow of entries gets the same rate, which is set so that
// those that want more than it fill what the others leave. Resyncs get the rest. See docs/sizing.md.
#pragma once

#include <array>
#include <climits>
#include <map>
#include <optional>

#include "pacing/credit.h"

namespace ccr::pacing {

// What came from one primary since the last report.
struct Arrivals {
  uint64_t bytes = 0;
  Duration least_delay = Duration::max();  // that a message spent in queues
  bool hungry = false;
  bool lost_packets = false;  // while its entries stood in line
};

// Gathers one replica's Arrivals. The two clocks need not agree: a message's delay is how much longer it
// took than the quickest of the last second or two.
class ArrivalMeter {
 public:
  void on_heartbeat(uint64_t term, Time sent, Time now);
  void on_entry(uint64_t bytes, bool hungry, Time now);  // after its heartbeat
  void on_loss();
  Arrivals take(Time now);

 private:
  Arrivals arrivals_;
  Time hungry_until_{};
  uint64_t term_ = 0;
  std::array<Duration, 2> quickest_{};
  Time rotated_{};
  Duration last_delay_{};
  Duration usual_entry_delay_{};
};

// What came from all primaries in a short time.
struct Round {
  Duration elapsed{};
  uint64_t bytes = 0;
  Duration least_delay = Duration::max();
  int losses = 0;
  Duration delay_sum{};  // over the reports
  int reports = 0;

  double rate() const { return static_cast<double>(bytes) / to_seconds(elapsed); }
  Duration scatter() const { return reports == 0 ? 0ns : delay_sum / reports - least_delay; }
};

// Finds the rate that a link really has: a queue that stays, or that overflows, shows that it is full.
//
// A stall makes a queue too, and says nothing of the next moment. So a queue slows the senders only while it
// lasts, unless it comes back at the same rate each time that they are let go. journal/stalls-and-shares.md
class CapacityEstimate {
 public:
  enum class Belief : uint8_t { kProvenQueues, kEveryQueue };

  explicit CapacityEstimate(double ceiling, Belief belief = Belief::kProvenQueues)
      : belief_(belief), ceiling_(ceiling), capacity_(ceiling) {}

  void update(const Round& round);
  double usable() const;
  bool is_over(const Round& round) const;  // the queue that it drains, by this round so far

 private:
  struct Queue {
    double rate;  // at which the link delivers it
    double allowed_rate;
    Duration age;
  };

  Duration least_queue() const;
  bool is_expected(double rate) const;
  void look_for_overflow(const Round& round);
  void judge(const Queue& queue);
  void settle(double rate, double usable_part);
  void grow(Duration elapsed);

  Belief belief_;
  double ceiling_;
  double capacity_;
  std::optional<Queue> queue_;
  double last_rate_ = 0;
  double full_rate_ = 0;       // at which it last proved full
  int queued_rounds_ = 0;      // in a row
  Duration delay_sum_{};       // of those
  Duration calm_{};            // since it last proved full
  double suspected_rate_ = 0;  // of the last queue
  int repeats_ = 0;            // of that, one straight after the other
  int calm_rounds_ = INT_MAX;  // since then
  Duration usual_scatter_{};
  Round delayed_;  // the last rounds, in all of which there was some queue
};

class LinkShare {
 public:
  explicit LinkShare(uint64_t uplink_bytes_per_second);  // 0: not known

  void report(uint64_t flow, const Arrivals& arrivals, Time now);
  Credit credit(Time now) const;  // for every flow

  struct ResyncGrant {
    Time not_before;
    uint64_t window_bytes;
  };
  ResyncGrant on_resync_bytes(uint64_t bytes, Time now);

 private:
  struct Flow {
    uint64_t bytes = 0;  // in this round
    double rate = 0;
    bool hungry = false;
    Time heard;
  };
  void end_round_if_due(Time now);
  bool resyncing(Time now) const;
  void divide(double seconds, Time now);

  CapacityEstimate capacity_;
  // No reply waits for a resync, and its large blocks fill a queue too seldom to prove a rate.
  CapacityEstimate resyncs_capacity_;
  std::map<uint64_t, Flow> flows_;
  double fair_rate_;
  double resync_rate_;
  Time had_room_{};      // for the resyncs' floor, beside all entries
  Time resyncs_paid_{};  // for all that they have sent

  Time round_began_{};
  Round round_;
};

}  // namespace ccr::pacing
