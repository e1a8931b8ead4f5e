// Senders, one first-in first-out link and a receiving host, in simulated time. The senders' clocks differ
// from the receiver's, and every thread is late now and then.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "pacing/link_share.h"

namespace ccr::pacing {

struct ModelSender {
  double offered_rate = 0;
  uint64_t entry_bytes = 64 * kKiB;
  double disk_rate = kUnlimitedRate;   // of its replica
  double max_unsent_bytes = 2 * kMiB;  // then its guest is paused
};

class ModelLink {
 public:
  struct Shape {
    double rate = 0;
    uint64_t configured_rate = 0;
    Duration round_trip = 200us;
    std::vector<ModelSender> senders;
    size_t resyncs = 0;
    std::optional<Credit> fixed_credit;  // in place of the receiver's
    Duration jitter{};                   // all share a wandering delay of up to this, and each adds its own
  };
  struct Figures {
    std::vector<double> rates;  // by sender
    double resync_rate = 0;
    double total_rate = 0;
    Duration queue_p99{};
    Duration longest_queue{};
    double least_credit = kUnlimitedRate;
    Duration longest_silence{};    // between two acknowledgements of entries to one sender
    double most_unsent_bytes = 0;  // of one sender
  };

  ModelLink(Shape shape, uint64_t seed);

  Figures run(Duration time);
  void set_rate(double rate) { shape_.rate = rate; }
  void stall(Duration time) { link_free_ = std::max(link_free_, now_) + time; }
  void set_offered_rate(size_t sender, double rate) { shape_.senders[sender].offered_rate = rate; }
  void set_round_trip(Duration round_trip) { shape_.round_trip = round_trip; }
  const Allowance& allowance(size_t sender) const { return flows_[sender].allowance; }

 private:
  struct Flow {
    Allowance allowance;
    ArrivalMeter meter;
    Duration clock_offset{};
    double unsent_bytes = 0;
    uint64_t unacknowledged_bytes = 0;
    uint64_t stored_bytes = 0;
    Time next_turn{};
    Time next_heartbeat{};
    Time last_arrival{};
    Time disk_free{};
    Time progressed{};
  };

  void take_turn(size_t sender);
  void send(size_t sender, uint64_t bytes);  // 0: a heartbeat
  void acknowledge(size_t sender, uint64_t bytes);
  void send_resync_block();
  Time transmit(uint64_t bytes);
  Duration lateness();
  void wander();

  Shape shape_;
  std::mt19937_64 random_;
  LinkShare share_;
  std::vector<Flow> flows_;
  Time now_{1h};
  Time link_free_{};
  Duration shared_delay_{};
  std::multimap<Time, std::function<void()>> events_;

  uint64_t resync_bytes_ = 0;
  std::vector<Duration> queue_delays_;
  Duration longest_silence_{};
  double most_unsent_bytes_ = 0;
};

}  // namespace ccr::pacing
