#include "pacing/throttle.h"

#include <gtest/gtest.h>

#include "pacing/pacer.h"

namespace ccr::pacing {
namespace {

const Time kStart = Time() + 1h;

TEST(Pacer, BoundsTheEpochsInFlight) {
  Pacer pacer(0ns);
  const uint64_t free = pacer.pacing(100, 0, 0, kStart).epochs_allowed;
  EXPECT_GT(free, 101);
  EXPECT_EQ(pacer.pacing(100, 1, 0, kStart).epochs_allowed, free - 1);
  EXPECT_EQ(pacer.pacing(100, 1000, 0, kStart).epochs_allowed, 100);
}

TEST(Pacer, AGuestThatFaultsGetsLongerEpochs) {
  Pacer pacer(0ns);
  const Duration usual = pacer.pacing(0, 0, 0, kStart).busy_epoch;
  EXPECT_GT(pacer.pacing(0, 0, 100'000, kStart + 1s).busy_epoch, usual);
  EXPECT_EQ(pacer.pacing(0, 0, 100'000, kStart + 2s).busy_epoch, usual);
}

class ThrottleTest : public testing::Test {
 protected:
  Pacing restrain(bool log_has_room = true) {
    Pacing pacing;
    throttle_.restrain(pacing, {&queue_, 1}, log_has_room, {}, now_);
    return pacing;
  }

  Throttle throttle_{64 * kMiB};
  Allowance allowance_;
  Queue queue_{.allowance = &allowance_, .role = "standby", .host = "far"};
  Time now_ = kStart;
};

TEST_F(ThrottleTest, LeavesAGuestAloneWhileNothingWaits) {
  const Pacing pacing = restrain();
  EXPECT_FALSE(pacing.paused);
  EXPECT_GT(pacing.epochs_allowed, 0);
  EXPECT_TRUE(restrain(false).paused);
}

TEST_F(ThrottleTest, EpochsGrowAfterAJamOnlyWhileTheLinkCarriesThemWithoutDelay) {
  const auto pages_after = [&](uint64_t bytes) {
    constexpr size_t kEntryBytes = 512;
    for (uint64_t made = 0; made < bytes; made += kEntryBytes, now_ += 100us) {
      throttle_.on_chunk({.raw_bytes = kKiB, .entry_bytes = kEntryBytes, .epoch_pages = 8}, now_);
      restrain();
    }
    return restrain().max_dirty_pages;
  };
  EXPECT_GT(pages_after(kMiB), 256);
  queue_.has_stopped = true;
  EXPECT_EQ(pages_after(128 * kKiB), 8);
  EXPECT_GT(pages_after(kMiB), 256);

  ASSERT_FALSE(allowance_.spend(kKiB, kMiB, now_));
  restrain();
  now_ += 50ms;
  EXPECT_TRUE(restrain().paused);
  allowance_.on_drained();
  EXPECT_EQ(pages_after(128 * kKiB), 8);
}

TEST_F(ThrottleTest, PausesAGuestBehindAShortLinkAndSaysWhy) {
  allowance_.on_credit({.bytes_per_second = 1'000'000});
  while (allowance_.spend(16 * kKiB, 0, now_)) continue;
  queue_.unsent_bytes = 8 * kKiB;
  EXPECT_FALSE(restrain().paused);
  EXPECT_EQ(restrain().epochs_allowed, 0);
  EXPECT_EQ(throttle_.effort(now_), codec::Effort::kThorough);

  queue_.unsent_bytes = kMiB;
  for (; now_ < kStart + 1s; now_ += 10ms) EXPECT_TRUE(restrain().paused);
  EXPECT_EQ(throttle_.reason(now_), "the link to standby far is full");
}

TEST_F(ThrottleTest, InASurgeOnShortCoresLateAnswersBringNoCompressionAtFirst) {
  const auto effort_after = [&](Duration time, size_t bytes_per_ms) {
    for (const Time end = now_ + time; now_ < end; now_ += 1ms) {
      throttle_.on_chunk({.raw_bytes = bytes_per_ms, .entry_bytes = bytes_per_ms, .epoch_pages = 8}, now_);
      restrain();
    }
    return throttle_.effort(now_);
  };
  for (const double core_use : {0.9, 0.3}) {
    throttle_.on_core_use(core_use);
    allowance_.on_drained();
    ASSERT_EQ(effort_after(5s, 10'000), codec::Effort::kNone);
    ASSERT_FALSE(allowance_.spend(kKiB, kMiB, now_));
    EXPECT_EQ(effort_after(200ms, 40'000), core_use > 0.5 ? codec::Effort::kNone : codec::Effort::kThorough);
    EXPECT_EQ(effort_after(1s, 40'000), codec::Effort::kThorough);
  }
}

TEST_F(ThrottleTest, ALongPathGetsCompressedLinesHoweverBusyTheCores) {
  const auto effort_at = [&](Duration round_trip) {
    queue_.round_trip = round_trip;
    for (const Time end = now_ + 2s; now_ < end; now_ += 1ms) {
      throttle_.on_chunk({.raw_bytes = 10'000, .entry_bytes = 5'000, .epoch_pages = 8}, now_);
      restrain();
    }
    return throttle_.effort(now_);
  };
  throttle_.on_core_use(0.9);
  EXPECT_EQ(effort_at(100us), codec::Effort::kNone);
  EXPECT_EQ(effort_at(2ms), codec::Effort::kLight);
  EXPECT_TRUE(throttle_.logs_lines(now_));

  allowance_.on_credit({.bytes_per_second = 1'000'000});
  while (allowance_.spend(16 * kKiB, 0, now_)) continue;
  EXPECT_EQ(effort_at(2ms), codec::Effort::kThorough);
  EXPECT_FALSE(throttle_.logs_lines(now_));
}

TEST_F(ThrottleTest, BlamesASlowReplicaBeforeAnyOther) {
  Allowance disk;
  disk.on_credit({.window_bytes = 0});
  ASSERT_FALSE(disk.spend(kKiB, 0, now_));
  allowance_.on_credit({.bytes_per_second = 1'000'000});
  while (allowance_.spend(16 * kKiB, 0, now_)) continue;
  queue_.unsent_bytes = kMiB;
  const std::array queues = {Queue{&disk, kMiB, false, "witness", "slow"}, queue_};
  for (Pacing pacing; now_ < kStart + 1s; now_ += 10ms) throttle_.restrain(pacing, queues, true, {}, now_);
  EXPECT_EQ(throttle_.reason(now_), "witness slow takes epochs too slowly");
}

TEST_F(ThrottleTest, LateAnswersAloneDoNotProveAFullLink) {
  allowance_.on_credit({.bytes_per_second = 1'000'000});
  for (; now_ < kStart + 1s; now_ += 10ms) {
    allowance_.spend(8 * kKiB, 0, now_);
    allowance_.on_acknowledged(8 * kKiB, now_ + 8ms);
  }
  ASSERT_FALSE(allowance_.spend(kKiB, 64 * kMiB, now_));
  queue_.has_stopped = true;
  for (; now_ < kStart + 2s; now_ += 10ms) restrain();
  EXPECT_EQ(throttle_.reason(now_), "the link to standby far is full, or that host stalls");
}

}  // namespace
}  // namespace ccr::pacing
