#include "bench/load/arrivals.h"

#include <gtest/gtest.h>

namespace ccr::load {
namespace {

// In seconds after the warm-up.
std::vector<double> arrival_times(const Settings& settings, uint32_t server = 0) {
  Timetable timetable;
  timetable.start(Time() + 1h, settings);
  std::vector<double> times;
  for (Arrivals arrivals(settings, timetable, Random(settings.seed, server, 0));
       arrivals.next() < timetable.end(); arrivals.advance()) {
    times.push_back(to_seconds(arrivals.next() - timetable.measure_from()));
  }
  return times;
}

double rate_between(const std::vector<double>& times, double from, double to) {
  return static_cast<double>(std::ranges::lower_bound(times, to) - std::ranges::lower_bound(times, from)) /
         (to - from);
}

TEST(Arrivals, BurstsMultiplyTheRateForTheirLength) {
  const auto times =
      arrival_times({.rate = 25'000, .warm_up_seconds = 1, .seconds = 3, .burst_at_seconds = {1}});
  ASSERT_TRUE(std::ranges::is_sorted(times));
  EXPECT_NEAR(rate_between(times, -1, 1), 25'000, 500);
  EXPECT_NEAR(rate_between(times, 1, 1.2), 100'000, 3000);
  EXPECT_NEAR(rate_between(times, 1.2, 3), 25'000, 500);
}

TEST(Arrivals, GapsAreExponential) {
  const auto times = arrival_times({.rate = 10'000});
  double longer_than_the_mean = 0;
  for (size_t i = 1; i < times.size(); ++i) longer_than_the_mean += times[i] - times[i - 1] > 1e-4;
  EXPECT_NEAR(longer_than_the_mean / static_cast<double>(times.size()), std::exp(-1), 0.01);
}

TEST(Arrivals, FollowTheSeedAndDifferByServer) {
  EXPECT_EQ(arrival_times({.rate = 100}), arrival_times({.rate = 100}));
  EXPECT_NE(arrival_times({.rate = 100}), arrival_times({.seed = 2, .rate = 100}));
  EXPECT_NE(arrival_times({.rate = 100}), arrival_times({.rate = 100}, 1));
}

}  // namespace
}  // namespace ccr::load
