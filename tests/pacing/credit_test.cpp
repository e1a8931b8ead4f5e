#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/timing.h"
#include "tests/pacing/model_link.h"

namespace ccr::pacing {
namespace {

constexpr uint64_t kGbit = 125'000'000;
constexpr double kFullLink = 25.0 * kGbit;
constexpr ModelSender kDense{.offered_rate = 600e6};
constexpr ModelSender kQuiet{.offered_rate = 4e6, .entry_bytes = 2 * kKiB};

std::vector<ModelSender> senders(size_t dense, size_t quiet) {
  std::vector<ModelSender> all(dense, kDense);
  all.insert(all.end(), quiet, kQuiet);
  return all;
}

double spread(std::span<const double> rates) {
  const auto [least, most] = std::ranges::minmax(rates);
  return most / least;
}

double milliseconds(Duration duration) { return to_seconds(duration) * 1000; }

class CreditTest : public testing::TestWithParam<uint64_t> {
 protected:
  ModelLink::Figures settled(ModelLink::Shape shape) {
    link_.emplace(std::move(shape), GetParam());
    link_->run(2s);
    return link_->run(2s);
  }

  std::optional<ModelLink> link_;
};

TEST_P(CreditTest, FillsAKnownLinkFairlyWithAShortQueue) {
  const auto figures = settled({kFullLink, 25 * kGbit, 200us, senders(10, 10)});
  EXPECT_GT(figures.total_rate, 0.93 * kFullLink);
  EXPECT_LT(spread(std::span(figures.rates).first(10)), 1.02);
  EXPECT_NEAR(figures.rates.back(), kQuiet.offered_rate, 0.01 * kQuiet.offered_rate);
  EXPECT_LT(milliseconds(figures.queue_p99), 1);
}

TEST_P(CreditTest, FindsTheRateOfALinkThatIsUnknownOrSlowerThanConfigured) {
  for (const uint64_t configured : {uint64_t{0}, 100 * kGbit}) {
    const auto figures = settled({kFullLink, configured, 1ms, senders(10, 10)});
    EXPECT_GT(figures.total_rate, 0.9 * kFullLink);
    EXPECT_LT(spread(std::span(figures.rates).first(10)), 1.05);
    EXPECT_LT(milliseconds(figures.queue_p99), 1.5);
  }
}

TEST_P(CreditTest, GivesWhatOneLeavesToTheOthers) {
  const auto figures = settled({600e6, 600'000'000, 200us, {{50e6}, {150e6}, kDense, kDense}});
  EXPECT_NEAR(figures.rates[0], 50e6, 1e6);
  EXPECT_NEAR(figures.rates[1], 150e6, 3e6);
  EXPECT_NEAR(figures.rates[2], 185e6, 10e6);
  EXPECT_NEAR(figures.rates[3], 185e6, 10e6);
}

TEST_P(CreditTest, FollowsALinkThatShrinksAndReturns) {
  settled({kFullLink, 25 * kGbit, 200us, senders(10, 10)});
  link_->set_rate(kGbit);
  EXPECT_LT(milliseconds(link_->run(500ms).longest_silence), milliseconds(protocol::kDropReplicaAfter / 2));
  const auto slow = link_->run(3s);
  EXPECT_GT(slow.total_rate, 0.88 * kGbit);
  EXPECT_NEAR(slow.rates.back(), kQuiet.offered_rate, 0.02 * kQuiet.offered_rate);
  EXPECT_LT(milliseconds(slow.queue_p99), 8);
  link_->set_rate(kFullLink);
  link_->run(1200ms);
  EXPECT_GT(link_->run(500ms).total_rate, 0.93 * kFullLink);
}

// This link never drops a packet, so all that is in flight when it shrinks queues before the heartbeats.
TEST_P(CreditTest, KeepsLeasesWhileALinkShrinksAndStaysSmall) {
  for (const uint64_t entry_bytes : {100 * kKiB, 252 * kKiB}) {
    std::vector<ModelSender> all(10, {.offered_rate = 280e6, .entry_bytes = entry_bytes});
    all.insert(all.end(), 10, kQuiet);
    settled({kFullLink, 25 * kGbit, 200us, all});
    link_->set_rate(kGbit);
    EXPECT_LT(milliseconds(link_->run(4s).longest_queue),
              milliseconds(protocol::kLease - protocol::kHurriedHeartbeatInterval));
  }
}

TEST(Allowance, OnlyAnExcusedSurgeGetsAllOfItsWindow) {
  Allowance allowance;
  Time now = Time() + 1h;
  allowance.on_credit({.window_bytes = kMiB});
  for (int sample = 0; sample < 3; ++sample) allowance.on_acknowledged(kMiB, now += 20ms);
  EXPECT_FALSE(allowance.spend(kKiB, kMiB / 2, now));
  allowance.excuse_delays(true);
  EXPECT_TRUE(allowance.spend(kKiB, kMiB / 2, now));
  EXPECT_FALSE(allowance.spend(kKiB, kMiB, now));
}

TEST_P(CreditTest, KeepsEveryReplicaOnAVerySlowLink) {
  const auto figures = settled({0.1 * kGbit, 0, 1ms, senders(20, 0)});
  EXPECT_GT(figures.total_rate, 0.08 * kGbit);
  EXPECT_LT(milliseconds(figures.longest_silence), milliseconds(protocol::kDropReplicaAfter / 2));
}

TEST_P(CreditTest, RecoversFromALongerRoute) {
  settled({kFullLink, 25 * kGbit, 200us, senders(20, 0)});
  link_->set_round_trip(3ms);
  link_->run(3s);
  EXPECT_GT(link_->run(1s).total_rate, 0.9 * kFullLink);
}

TEST_P(CreditTest, TakesNoWanderingDelayForAFullLink) {
  const std::vector<ModelSender> matchers(20, {.offered_rate = 5e6, .entry_bytes = 8 * kKiB});
  link_.emplace(ModelLink::Shape{.rate = kFullLink, .round_trip = 2ms, .senders = matchers, .jitter = 3ms},
                GetParam());
  link_->run(3s);
  EXPECT_GT(link_->run(3s).least_credit, 4 * matchers[0].offered_rate);
}

// Twenty matchers behind a tunnel, whose burst needs nine tenths of it.
TEST_P(CreditTest, ForgetsAShortageAsSoonAsItEnds) {
  constexpr double kRate = 2.1 * kGbit;
  constexpr double kBurstRate = 12e6;
  const std::vector<ModelSender> matchers(20, {.offered_rate = 4.5e6, .entry_bytes = 8 * kKiB});
  for (const bool stutters : {false, true}) {
    link_.emplace(ModelLink::Shape{kRate, 25 * kGbit, 2ms, matchers}, GetParam());
    link_->run(1300ms);
    if (!stutters) link_->set_rate(kRate / 6);
    for (int moment = 0; moment < 6; ++moment, link_->run(25ms)) link_->stall(stutters ? 22ms : 0ms);
    link_->set_rate(kRate);
    link_->run(100ms);
    for (size_t sender = 0; sender < matchers.size(); ++sender) link_->set_offered_rate(sender, kBurstRate);
    EXPECT_LT(link_->run(500ms).most_unsent_bytes / kBurstRate * 1000, 30) << "ms, stutters: " << stutters;
  }
}

TEST_P(CreditTest, FindsAFullLinkBehindAWanderingDelay) {
  const auto figures = settled({.rate = 2.5 * kGbit, .senders = senders(10, 10), .jitter = 3ms});
  EXPECT_GT(figures.total_rate, 0.88 * 2.5 * kGbit);
  EXPECT_LT(milliseconds(figures.queue_p99), 16);  // twice the delay that is always believed
}

TEST_P(CreditTest, ResyncsTakeWhatIsLeft) {
  const auto figures = settled({kFullLink, 25 * kGbit, 200us, senders(2, 10), 8});
  EXPECT_NEAR(figures.rates[0], kDense.offered_rate, 0.02 * kDense.offered_rate);
  EXPECT_GT(figures.total_rate, 0.92 * kFullLink);
  EXPECT_LT(milliseconds(figures.queue_p99), 1.5);
}

TEST_P(CreditTest, ResyncsKeepAFloorOfAFullLink) {
  const auto figures = settled({kFullLink, 25 * kGbit, 200us, senders(20, 0), 8});
  EXPECT_NEAR(figures.resync_rate, 0.2 * kFullLink, 0.03 * kFullLink);
  EXPECT_GT(figures.total_rate, 0.92 * kFullLink);
}

TEST_P(CreditTest, ResyncsKeepNoQueueOnALinkThatIsSlowerThanConfigured) {
  const std::vector<ModelSender> matchers(20, {.offered_rate = 4e6, .entry_bytes = 8 * kKiB});
  settled({2.1 * kGbit, 25 * kGbit, 200us, matchers, 16});
  const auto figures = link_->run(3s);
  EXPECT_GT(figures.total_rate, 0.9 * 2.1 * kGbit);
  EXPECT_LT(milliseconds(figures.queue_p99), 15);
}

TEST_P(CreditTest, ResyncsGiveWayToABurst) {
  constexpr double kBurstRate = 13.5e6;
  const std::vector<ModelSender> all(20, {.offered_rate = kBurstRate / 4, .entry_bytes = 8 * kKiB});
  settled({2.5 * kGbit, 5 * kGbit / 2, 200us, all, 4});
  for (size_t sender = 0; sender < all.size(); ++sender) link_->set_offered_rate(sender, kBurstRate);
  EXPECT_LT(link_->run(400ms).most_unsent_bytes / kBurstRate * 1000, 30) << "ms";
}

TEST_P(CreditTest, ASlowDiskIsMeasuredAndCostsTheOthersNothing) {
  const ModelSender slow{.offered_rate = 600e6, .disk_rate = 3e6};
  const auto figures = settled({600e6, 600'000'000, 200us, {slow, kDense}});
  EXPECT_NEAR(figures.rates[0], slow.disk_rate, 0.05 * slow.disk_rate);
  EXPECT_NEAR(link_->allowance(0).drain_rate(), slow.disk_rate, 0.2 * slow.disk_rate);
  EXPECT_TRUE(link_->allowance(0).replica_is_slow());
  EXPECT_FALSE(link_->allowance(1).replica_is_slow());
  EXPECT_GT(figures.rates[1], 540e6);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CreditTest, testing::Range<uint64_t>(1, 5));

// A round of 10 ms at that rate.
Round round_at(double rate, Duration least_delay, int losses) {
  return {10ms, static_cast<uint64_t>(rate / 100), least_delay, losses};
}

TEST(CapacityEstimateTest, FindsALinkWhoseQueueOverflowsWhileItIsStillShort) {
  CapacityEstimate capacity(kUnlimitedRate);
  for (int round = 0; round < 10; ++round) capacity.update(round_at(12e6, 4ms, 1));
  EXPECT_GT(capacity.usable(), 10.5e6);
  EXPECT_LT(capacity.usable(), 12e6);
}

TEST(CapacityEstimateTest, BelievesNeitherLossesNorAShortQueueAlone) {
  CapacityEstimate capacity(kUnlimitedRate);
  for (int round = 0; round < 100; ++round) capacity.update(round_at(12e6, 0ms, 3));
  for (int round = 0; round < 100; ++round) capacity.update(round_at(12e6, 4ms, 0));
  EXPECT_EQ(capacity.usable(), kUnlimitedRate);
}

TEST(CapacityEstimateTest, DoesNotChaseLossesThatItsOwnLimitDoesNotStop) {
  CapacityEstimate capacity(kUnlimitedRate);
  for (int round = 0; round < 200; ++round) {
    capacity.update(round_at(std::min(12e6, capacity.usable()), 2ms, 1));
    ASSERT_GT(capacity.usable(), 10.5e6);
  }
}

TEST(ArrivalMeterTest, ReportsALossOnlyWhileEntriesStandInLine) {
  ArrivalMeter meter;
  Time now(1h);
  meter.on_heartbeat(1, now, now);
  for (const Duration delay : {2ms, 20ms}) {
    for (int entry = 0; entry < 20; ++entry, now += 1ms) {
      meter.on_heartbeat(1, now - delay, now);
      meter.on_entry(kKiB, false, now);
    }
    meter.on_loss();
    EXPECT_EQ(meter.take(now).lost_packets, delay == 20ms);
  }
}

TEST(AllowanceTest, SendsAnEntryNowAndThenAtAnyRate) {
  Allowance allowance;
  allowance.on_credit({.bytes_per_second = 0});
  const Time now(1h);
  ASSERT_TRUE(allowance.spend(2 * kMiB, 0, now));
  EXPECT_FALSE(allowance.spend(2 * kMiB, 0, now));
  EXPECT_LT(allowance.due(), now + protocol::kDropReplicaAfter / 2);
  EXPECT_TRUE(allowance.spend(2 * kMiB, 0, allowance.due()));
}

}  // namespace
}  // namespace ccr::pacing
