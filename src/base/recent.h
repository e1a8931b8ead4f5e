// Figures over the last few seconds, for `ccr status`. Each belongs to one thread.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/time.h"

namespace ccr {

inline uint64_t whole_us(Duration duration) { return std::max(duration, 0ns) / 1us; }

// Percentiles of durations, to within an eighth.
class RecentDurations {
 public:
  void add(Duration duration, Time now, uint64_t weight = 1) {
    rotate(now);
    const auto micros = static_cast<uint64_t>(std::clamp<int64_t>(duration / 1us, 0, UINT32_MAX));
    const int shift = std::max(0, static_cast<int>(std::bit_width(micros)) - 4);
    counts_[0][shift * 8 + (micros >> shift)] += weight;
  }

  uint64_t p99_us(Time now) { return quantile_us(0.99, now); }
  uint64_t quantile_us(double fraction, Time now) {
    rotate(now);
    uint64_t above = 0;
    for (const Counts& counts : counts_) above = std::accumulate(counts.begin(), counts.end(), above);
    above = static_cast<uint64_t>(static_cast<double>(above) * (1 - fraction));
    for (size_t bucket = kBuckets - 1; bucket > 0; --bucket) {
      const uint64_t count = counts_[0][bucket] + counts_[1][bucket];
      if (count > above) return bucket < 16 ? bucket : (bucket % 8 + 9) << (bucket / 8 - 1);
      above -= count;
    }
    return 0;
  }

 private:
  static constexpr size_t kBuckets = 256;
  static constexpr Duration kPeriod = 5s;
  using Counts = std::array<uint64_t, kBuckets>;

  void rotate(Time now) {
    if (now - started_ < kPeriod) return;
    counts_[1] = now - started_ < 2 * kPeriod ? counts_[0] : Counts{};
    counts_[0] = {};
    started_ = now;
  }

  std::array<Counts, 2> counts_{};
  Time started_{};
};

// The longest of the durations that were added in the last one to two periods.
class RecentPeak {
 public:
  explicit RecentPeak(Duration period) : period_(period) {}

  void add(Duration duration, Time now) {
    if (now - started_ >= period_) {
      peaks_ = {0ns, get(now)};
      started_ = now;
    }
    peaks_[0] = std::max(peaks_[0], duration);
  }

  Duration get(Time now) const {
    if (now - started_ < period_) return std::max(peaks_[0], peaks_[1]);
    return now - started_ < 2 * period_ ? peaks_[0] : 0ns;
  }

 private:
  Duration period_;
  std::array<Duration, 2> peaks_{};
  Time started_{};
};

}  // namespace ccr
