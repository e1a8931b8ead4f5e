#include "pacing/urgency.h"

#include <gtest/gtest.h>

namespace ccr::pacing {
namespace {

const Time kStart = Time() + 1h;

TEST(Urgency, FollowsTheAgeOfTheOldestInputThatWaits) {
  Urgency urgency;
  urgency.on_fed(100, kStart);
  EXPECT_EQ(urgency.boost(kStart + 3ms), 0);
  urgency.on_fed(200, kStart + 12ms);
  EXPECT_EQ(urgency.boost(kStart + 20ms), 5);
  urgency.on_consumed(99);
  EXPECT_EQ(urgency.boost(kStart + 20ms), 5);
  urgency.on_consumed(100);
  EXPECT_EQ(urgency.boost(kStart + 20ms), 2);
  EXPECT_EQ(urgency.boost(kStart + 1h), kMostBoost);
}

TEST(Urgency, AGuestThatHasCaughtUpHasNone) {
  Urgency urgency;
  uint64_t events = 0;
  Time now = kStart;
  for (; now < kStart + 10s; now += 1ms) urgency.on_fed(++events, now);
  urgency.on_consumed(events - 1);
  EXPECT_GT(urgency.boost(now + 1s), 0);
  urgency.on_consumed(events);
  urgency.on_fed(events, now);
  EXPECT_EQ(urgency.boost(now + 1s), 0);
}

}  // namespace
}  // namespace ccr::pacing
