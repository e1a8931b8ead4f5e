#include "bench/load/histogram.h"

#include <gtest/gtest.h>

#include "bench/load/random.h"

namespace ccr::load {
namespace {

TEST(Histogram, MergedQuantilesAreNeverLowAndAtMostOneBucketHigh) {
  Random random(1, 0, 0);
  std::vector<uint64_t> values;
  Histogram all;
  for (const double mean_us : {5e4, 30.0, 2e7, 900.0}) {
    Histogram part;
    for (int i = 0; i < 5000; ++i) {
      values.push_back(static_cast<uint64_t>(random.exponential(mean_us)));
      part.record(std::chrono::microseconds(values.back()));
    }
    all.merge(part);
  }
  std::ranges::sort(values);
  ASSERT_EQ(all.count(), values.size());
  for (int step = 1; step <= 1024; ++step) {
    const uint64_t exact = values[(values.size() * step + 1023) / 1024 - 1];
    EXPECT_GE(all.quantile_us(step / 1024.0), exact);
    EXPECT_LE(all.quantile_us(step / 1024.0), exact + exact / 64);
  }
  EXPECT_EQ(all.max_us(), values.back());
}

TEST(Histogram, RoundsUpToMicroseconds) {
  Histogram histogram;
  EXPECT_EQ(histogram.quantile_us(0.99), 0);
  for (const Duration duration : {1ns, 999ns, 1001ns}) histogram.record(duration);
  EXPECT_EQ(histogram.buckets(), (std::vector<std::pair<uint64_t, uint64_t>>{{1, 2}, {2, 1}}));
}

}  // namespace
}  // namespace ccr::load
