// Fits a guest to the rate at which its replicas take entries. It bounds the size of an epoch and the queue
// behind the slowest replica, both as times at that rate, and chooses how hard to compress. It belongs to
// one thread.
#pragma once

#include <span>
#include <string>

#include "codec/delta.h"
#include "pacing/credit.h"
#include "pacing/epochs.h"
#include "pacing/headroom.h"

namespace ccr::pacing {

// The entries that wait for one replica. Only those count for which replies wait too.
struct Queue {
  const Allowance* allowance = nullptr;
  uint64_t unsent_bytes = 0;
  bool has_stopped = false;  // its answers have
  std::string_view role;
  std::string_view host;
  Duration round_trip{};  // the quickest ever, so neither busy cores nor a disk lengthen it
};

// Totals of one guest process.
struct GuestTotals {
  uint64_t dirty_bytes = 0;  // distinct pages written in each 25 ms window, times 4096
  Duration blocked{};        // waiting for its host to take chunks
};

// A chunk that has just become an entry.
struct Encoded {
  size_t raw_bytes = 0;
  size_t entry_bytes = 0;
  Duration encoding_time{};
  std::optional<uint32_t> epoch_pages;  // if it ends an epoch
  size_t output_bytes = 0;
};

class Throttle {
 public:
  explicit Throttle(uint64_t log_capacity_bytes) : log_capacity_bytes_(log_capacity_bytes) {}

  void on_chunk(const Encoded& chunk, Time now);
  void on_core_use(double share) { headroom_.on_core_use(share); }
  void on_distance(bool are_far) { headroom_.on_distance(are_far); }
  // Tightens `pacing` as far as the replicas need.
  void restrain(Pacing& pacing, std::span<const Queue> queues, bool log_has_room, const GuestTotals& counters,
                Time now);
  codec::Effort effort(Time now) const;
  bool logs_lines(Time now) const;     // patches compress better, but cost more CPU
  std::string reason(Time now) const;  // for which the guest was slowed in the last second, or empty

 private:
  // What recent epochs were made of. Older ones count for less.
  struct Mix {
    double pages = 1;
    double raw_bytes = 0;
    double entry_bytes = 0;
  };
  struct Period {
    Time began{};
    GuestTotals counters;  // at that time
    uint64_t pages = 0;    // the sum over its epochs
    Duration held{};
  };

  uint32_t epoch_pages(double drain_rate) const;
  void end_period(const GuestTotals& counters, Time now);

  uint64_t log_capacity_bytes_;
  Mix mix_;
  Mix open_epoch_{.pages = 0};
  double closed_pages_ = 0;    // since the rate was last in doubt
  double stretch_ = 1;         // of epochs, because the guest writes the same pages again
  double repeated_bytes_ = 0;  // lately, beyond what is not worth saving
  Period period_;

  Headroom headroom_;
  bool has_long_path_ = false;
  bool entries_wait_ = false;
  Time waiting_since_{};
  bool had_stopped_ = false;    // a replica's answers
  uint64_t proving_bytes_ = 0;  // of the entries made since, after the last long wait
  Time last_short_{};
  Time encoder_rested_{};
  Duration blocked_{};  // the guest's total, as last seen

  std::optional<Time> held_since_;
  std::string cause_;  // of a hold in this period
  std::string reason_;
  Time reason_expiry_{};
  double slowed_part_ = 0;
};

}  // namespace ccr::pacing
