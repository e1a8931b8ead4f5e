// What a replica lets its primary send, and how the primary keeps to that. See docs/sizing.md.
#pragma once

#include <tuple>

#include "base/bytes.h"
#include "base/time.h"

namespace ccr::pacing {

inline constexpr uint64_t kUnlimitedRate = 100'000'000'000;
inline constexpr uint64_t kMinWindowBytes = 128 * kKiB;

// The rate shares the link. The window bounds what is on the way when the link or a disk turns out slower.
struct Credit {
  uint64_t bytes_per_second = kUnlimitedRate;
  uint64_t window_bytes = 256 * kKiB;  // an entry may be sent while less than this is unacknowledged
  auto fields() { return std::tie(bytes_per_second, window_bytes); }
};

// A primary's account with one replica.
class Allowance {
 public:
  enum class Limit : uint8_t { kNone, kRate, kWindow };

  void on_credit(const Credit& credit) { credit_ = credit; }
  void on_acknowledged(uint64_t bytes, Time now);
  // In a surge on short cores, the whole granted window may be used, though the flow usually needs less.
  void excuse_delays(bool are_excused) { are_delays_excused_ = are_excused; }

  // Takes the credit for the next entry, unless that must wait.
  bool spend(uint64_t bytes, uint64_t unacknowledged_bytes, Time now, uint64_t max_window_bytes = UINT64_MAX);
  void on_drained();  // no entry waits

  Limit limit() const { return limit_; }  // that the next entry waits for
  Time due() const;                       // when to try again, if no acknowledgement comes first
  bool hungry(Time now) const;            // it would use a higher rate
  double rate() const;                    // as granted
  // The granted rate, or what the replica really took while entries waited, if that is less.
  double drain_rate() const;
  bool replica_is_slow() const;  // and not its link

 private:
  uint64_t window_bytes() const;
  void set_in_flight(uint64_t bytes, Time now);

  Credit credit_;
  double balance_bytes_ = 0;  // negative after an entry that was larger
  Time balanced_{};
  Limit limit_ = Limit::kNone;
  Time hungry_until_{};
  bool are_delays_excused_ = false;

  uint64_t in_flight_bytes_ = 0;
  Time in_flight_since_{};
  double usual_in_flight_bytes_ = 0;  // the mean over time

  double measured_rate_ = kUnlimitedRate;
  double last_sample_ = 0;  // bytes a second
  Time sample_began_{};
  uint64_t sample_bytes_ = 0;
  bool sample_ran_dry_ = true;
};

}  // namespace ccr::pacing
