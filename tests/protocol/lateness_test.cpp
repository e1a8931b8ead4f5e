#include "protocol/replication/lateness.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "protocol/replication/slowness.h"

namespace ccr::protocol {
namespace {

class LatenessTest : public testing::Test {
 protected:
  void store_for(Duration time, Duration gap = 1ms) {
    for (const Time end = now + time; now < end;) lateness.on_stored(now += gap);
  }
  void keep_waiting(Duration wait, uint64_t bytes = 0) {
    lateness.begin(bytes, now);
    lateness.end(now += wait);
  }

  Time now{1000s};
  Lateness lateness;
};

TEST_F(LatenessTest, IsKnownOnlyAfterASecondOfTraffic) {
  store_for(1min, 1s);
  EXPECT_FALSE(lateness.is_known());
  store_for(1s);
  EXPECT_TRUE(lateness.is_known());
  EXPECT_EQ(lateness.threshold(), 10ms);
}

TEST_F(LatenessTest, TheMarginWidensWithTheUsualWait) {
  keep_waiting(2ms);
  EXPECT_EQ(lateness.threshold(), 10ms);
  keep_waiting(10ms);
  EXPECT_EQ(lateness.threshold(), 40ms);
  keep_waiting(20ms);
  EXPECT_EQ(lateness.threshold(), 100ms);
}

TEST_F(LatenessTest, OnlyAsLongAStallOfThePrimaryEndsAWait) {
  const Time began = now;
  lateness.begin(0, now);
  lateness.on_own_stall(5ms, now += 80ms);
  EXPECT_EQ(lateness.when_it_reaches(0ns), began + 10ms);
  lateness.on_own_stall(80ms, now += 80ms);
  EXPECT_EQ(lateness.when_it_reaches(0ns), Time::max());
}

TEST_F(LatenessTest, OneLongWaitCountsAsTheThreshold) {
  keep_waiting(1h);
  EXPECT_EQ(lateness.threshold(), 40ms);
}

TEST_F(LatenessTest, ASurgeOnShortCoresRaisesItOnlyWhileItLasts) {
  lateness.excuse_delays(true);
  lateness.begin(0, now);
  EXPECT_EQ(lateness.threshold(), 100ms);
  EXPECT_EQ(lateness.doubted_at(), now + 50ms);
  lateness.excuse_delays(false);
  EXPECT_EQ(lateness.threshold(), 10ms);
}

TEST_F(LatenessTest, BytesAreAllowedFor) {
  keep_waiting(250ms, kMiB);
  EXPECT_EQ(lateness.threshold(), 10ms);
}

TEST_F(LatenessTest, EachLeaveDoublesItAndHalfAMinuteHalvesIt) {
  store_for(1s);
  for (int leaves = 0; leaves < 6; ++leaves) lateness.on_stepped_aside();
  EXPECT_EQ(lateness.threshold(), 640ms);
  EXPECT_FALSE(lateness.is_known());
  store_for(30s);
  EXPECT_NEAR(to_seconds(lateness.threshold()), 0.320, 0.005);
  EXPECT_TRUE(lateness.is_known());
}

// Returns after how long it is found slow, or a minute.
Duration time_to_tell(Duration stall, Duration own_stall) {
  Slowness slowness;
  Duration passed{};
  for (Duration stalled{}; passed < 1min && !slowness.lasts(); passed += 100ms) {
    slowness.on_own_stall(own_stall);
    slowness.on_report(stalled += stall, false, Time(1000s) + passed);
  }
  return passed;
}

TEST(Slowness, AThirdOfTheTimeTellsInSecondsAndATwelfthNever) {
  EXPECT_LT(time_to_tell(33ms, 0ms), 4s);
  EXPECT_EQ(time_to_tell(8ms, 0ms), 1min);
}

TEST(Slowness, OnlyAStallThatFollowsAnotherMayRecur) {
  Slowness slowness;
  const Time start(1000s);
  slowness.on_report(300ms, false, start);
  EXPECT_FALSE(slowness.may_recur(start));
  slowness.on_report(330ms, false, start + 100ms);
  EXPECT_TRUE(slowness.may_recur(start + 240ms));
  EXPECT_FALSE(slowness.may_recur(start + 260ms));
}

TEST(Slowness, APrimaryThatStallsHalfAsMuchExcusesIt) { EXPECT_EQ(time_to_tell(40ms, 20ms), 1min); }

}  // namespace
}  // namespace ccr::protocol
