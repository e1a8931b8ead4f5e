// Figures over the last few seconds, for `ccr status`. Each belongs to one thread.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/time.h"

namespace ccr::host {

// Percentiles of durations, to within an eighth.
class RecentDurations {
 public:
  void add(Duration duration, Time now) {
    rotate(now);
    const auto micros = static_cast<uint64_t>(std::clamp<int64_t>(duration / 1us, 0, UINT32_MAX));
    const int shift = std::max(0, static_cast<int>(std::bit_width(micros)) - 4);
    ++counts_[0][shift * 8 + (micros >> shift)];
  }

  uint64_t p99_us(Time now) {
    rotate(now);
    uint64_t above = 0;
    for (const Counts& counts : counts_) above = std::accumulate(counts.begin(), counts.end(), above);
    above /= 100;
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
  using Counts = std::array<uint32_t, kBuckets>;

  void rotate(Time now) {
    if (now - started_ < kPeriod) return;
    counts_[1] = now - started_ < 2 * kPeriod ? counts_[0] : Counts{};
    counts_[0] = {};
    started_ = now;
  }

  std::array<Counts, 2> counts_{};
  Time started_{};
};

// How fast a total grows.
class RecentRate {
 public:
  void sample(uint64_t total, Time now) {
    if (now - sampled_ < 1s) return;
    per_second_ = sampled_ == Time{} ? 0 : static_cast<double>(total - total_) / to_seconds(now - sampled_);
    total_ = total;
    sampled_ = now;
  }
  double per_second() const { return per_second_; }

 private:
  uint64_t total_ = 0;
  Time sampled_{};
  double per_second_ = 0;
};

}  // namespace ccr::host
