// Counts of durations in whole microseconds, in buckets that are at most 1/64 of their value wide.
// Only the range between the least and the greatest value takes memory, so a long run can keep many.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace ccr::load {

class Histogram {
 public:
  void record(Duration duration);
  void merge(const Histogram& other);

  uint64_t count() const { return count_; }
  uint64_t max_us() const { return max_us_; }
  // Never below the true quantile. Zero if nothing was recorded.
  uint64_t quantile_us(double fraction) const;
  // The greatest value and the count of each bucket in use, in rising order.
  std::vector<std::pair<uint64_t, uint64_t>> buckets() const;

 private:
  void cover(size_t bucket);

  size_t first_bucket_ = 0;
  std::vector<uint64_t> counts_;
  uint64_t count_ = 0;
  uint64_t max_us_ = 0;
};

}  // namespace ccr::load
