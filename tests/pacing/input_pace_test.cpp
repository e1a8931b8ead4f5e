#include "pacing/input_pace.h"

#include <gtest/gtest.h>

namespace ccr::pacing {
namespace {

TEST(InputPace, FollowsTheLastHalfSecondOfInputAndNotTheSilenceAfterIt) {
  InputPace pace;
  Time now = Time(1h);
  uint64_t consumed = 1'000'000'000;
  pace.sample(consumed, now);
  EXPECT_EQ(pace.bytes_per_second(), 0);
  for (const uint64_t step : {3000, 500, 0}) {
    for (int count = 0; count < 5; ++count) pace.sample(consumed += step, now += 100ms);
  }
  EXPECT_NEAR(pace.bytes_per_second(), 5000, 1000);
}

}  // namespace
}  // namespace ccr::pacing
