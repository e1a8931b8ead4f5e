#include "pacing/standing_queue.h"

#include <gtest/gtest.h>

namespace ccr::pacing {
namespace {

constexpr size_t kMatcher = 15'000;  // bytes a millisecond

class StandingQueueTest : public testing::Test {
 protected:
  StandingQueueTest() { compresses_after(5s, 2ms); }

  bool compresses_after(Duration time, Duration hold, size_t bytes = kMatcher) {
    for (const Time end = now_ + time; now_ < end; now_ += 1ms) {
      queue_.on_chunk(bytes, now_);
      queue_.on_release(hold, now_);
    }
    return queue_.calls_for_compression(now_);
  }

  StandingQueue queue_;
  Time now_ = Time() + 1h;
};

TEST_F(StandingQueueTest, OneThatNeverEmptiesIsRememberedForAMinute) {
  EXPECT_TRUE(compresses_after(1s, 30ms));
  EXPECT_TRUE(compresses_after(60s, 2ms));
  EXPECT_FALSE(compresses_after(10s, 2ms));
}

TEST_F(StandingQueueTest, OneThatComesAndGoesIsNone) {
  for (int round = 0; round < 50; ++round) {
    compresses_after(300ms, 5ms);
    EXPECT_FALSE(compresses_after(200ms, 60ms));
  }
}

TEST_F(StandingQueueTest, NorIsAStall) {
  now_ += 2s;
  compresses_after(10ms, 2s);
  EXPECT_FALSE(compresses_after(3s, 2ms));
}

TEST_F(StandingQueueTest, StopsAndStartsHideNone) {
  for (int round = 0; round < 20; ++round) {
    now_ += 90ms;
    compresses_after(10ms, 100ms, 10 * kMatcher);
  }
  EXPECT_TRUE(queue_.calls_for_compression(now_));
}

TEST_F(StandingQueueTest, ASurgeProvesNoneButIsCompressedAfterOne) {
  compresses_after(200ms, 100ms, 4 * kMatcher);
  EXPECT_FALSE(compresses_after(400ms, 100ms));
  EXPECT_TRUE(compresses_after(3s, 100ms));
  EXPECT_TRUE(compresses_after(1s, 2ms));
  EXPECT_TRUE(compresses_after(100ms, 100ms, 4 * kMatcher));
  EXPECT_TRUE(compresses_after(1s, 2ms));
}

TEST_F(StandingQueueTest, ADenseGuestCannotAffordIt) {
  EXPECT_FALSE(compresses_after(10s, 30ms, 20 * kMatcher));
}

}  // namespace
}  // namespace ccr::pacing
