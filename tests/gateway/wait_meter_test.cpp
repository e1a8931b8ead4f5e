#include "gateway/wait_meter.h"

#include <gtest/gtest.h>

namespace ccr::gateway {
namespace {

constexpr Time kStart(1h);

TEST(WaitMeter, WeighsEachBatchByItsBytes) {
  WaitMeter meter;
  meter.on_turn({.read = 20}, kStart, kStart);
  meter.on_turn({.read = 1000}, kStart + 9ms, kStart + 9ms);
  meter.on_turn({.released = 900, .read = 1000}, kStart + 10ms, kStart + 10ms);
  EXPECT_EQ(meter.oldest(), kStart + 9ms);
  const protocol::Waits waits = meter.take_report(kStart + 12ms).value_or(protocol::Waits{});
  EXPECT_NEAR(waits.p50_us, 1000, 125);
  EXPECT_NEAR(waits.p99_us, 10'000, 1250);
  EXPECT_EQ(waits.longest_us, 10'000);
  EXPECT_EQ(waits.oldest_us, 3000);
}

TEST(WaitMeter, CountsTheTimeInWhichItNeverCatchesUp) {
  WaitMeter meter;
  Time now = kStart;
  uint64_t read = 0;
  for (; now <= kStart + 2s; now += 100ms, read += 100)
    meter.on_turn({.released = read, .read = read + 100, .unread_since = kStart, .window_full = true}, now,
                  now);
  EXPECT_EQ(meter.oldest(), kStart);
  meter.on_turn({.released = read, .read = read}, now, now);
  EXPECT_FALSE(meter.oldest());
  const protocol::Waits waits = meter.take_report(now).value_or(protocol::Waits{});
  EXPECT_EQ(waits.longest_us, 100'000);
  EXPECT_EQ(waits.unread_us, 2'100'000);
  EXPECT_TRUE(waits.window_full);
}

TEST(WaitMeter, ReportsSeldomWhileIdleAndForgetsAStreamThatEnded) {
  WaitMeter meter;
  meter.on_turn({.read = 500}, kStart, kStart);
  meter.start_over();
  EXPECT_FALSE(meter.oldest());
  EXPECT_TRUE(meter.take_report(kStart));
  EXPECT_FALSE(meter.take_report(kStart + 1s));
  meter.on_turn({.read = 10}, kStart + 1s, kStart + 1s);
  EXPECT_EQ(meter.oldest(), kStart + 1s);
  EXPECT_TRUE(meter.take_report(kStart + 1s));
  EXPECT_FALSE(meter.take_report(kStart + 1100ms));
}

}  // namespace
}  // namespace ccr::gateway
