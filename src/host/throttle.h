// Fits a guest to the rate at which its replicas take entries. It bounds the size of an epoch and the queue
// behind the slowest replica, both as times at that rate, and chooses how hard to compress. It belongs to
// the copy's thread.
#pragma once

#include "channel/guest_process.h"
#include "codec/delta.h"
#include "protocol/primary.h"

namespace ccr::host {

class Throttle {
 public:
  void on_chunk(const channel::Chunk& chunk, size_t entry_bytes, Duration encoding_time, Time now);
  // Tightens `pacing` as far as the replicas need.
  void restrain(channel::Pacing& pacing, protocol::Primary& primary, const channel::GuestCounters& counters,
                Time now);

  codec::Effort effort(Time now) const;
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
    channel::GuestCounters counters;  // at that time
    uint64_t pages = 0;               // the sum over its epochs
    Duration held{};
  };

  uint32_t epoch_pages(double drain_rate) const;
  void end_period(const channel::GuestCounters& counters, Time now);

  Mix mix_;
  Mix open_epoch_{.pages = 0};
  double closed_pages_ = 0;    // since the rate was last in doubt
  double stretch_ = 1;         // of epochs, because the guest writes the same pages again
  double repeated_bytes_ = 0;  // lately, beyond what is not worth saving
  Period period_;

  bool entries_wait_ = false;
  Time waiting_since_{};
  Time last_short_{};
  Time encoder_rested_{};
  Duration blocked_{};  // the guest's total, as last seen

  std::optional<Time> held_since_;
  std::string cause_;  // of a hold in this period
  std::string reason_;
  Time reason_expiry_{};
  double slowed_part_ = 0;
};

}  // namespace ccr::host
