#include "protocol/liveness/link_gauge.h"

#include <gtest/gtest.h>

namespace ccr::protocol {
namespace {

class LinkGaugeTest : public testing::Test {
 protected:
  void SetUp() override {
    ack();
    gauge_.on_stored(kGiB);
  }

  void ack() {
    now_ += 1ms;
    gauge_.on_ack(now_ - 1ms, now_);
  }
  Pulse pulse() {
    now_ += kHeartbeatInterval;
    return gauge_.take_pulse({.stamp = stamp_of(now_)}, true, now_);
  }
  bool echo(const Pulse& of, Duration after) {
    now_ += after;
    return gauge_.on_pulse({Pulse::Kind::kEcho, of.term, of.stamp, now_});
  }
  void carry(uint64_t kib, Duration round_trip = 1ms) {
    for (uint64_t done = 0; done < kib; done += 8) {
      now_ += round_trip;
      gauge_.on_ack(now_ - round_trip, now_);
      gauge_.on_stored(8 * kKiB);
    }
  }
  void jam() {
    echo(pulse(), 80ms);
    ack();
  }
  Duration reprieve() const { return -gauge_.silence(now_, now_); }

  LinkGauge gauge_;
  Time now_ = Time() + 1h;
};

TEST_F(LinkGaugeTest, AnIdleLinkThatAnswersNeedsNoPulse) {
  EXPECT_GT(gauge_.pulse_due(false), now_ + kIdleHeartbeatInterval);
  EXPECT_LT(gauge_.pulse_due(false), now_ + kLease);
}

TEST_F(LinkGaugeTest, PulsesFollowAnOverdueEntryCloselyAndThenSpreadOut) {
  for (int answers = 0; answers < 2000; ++answers) ack();
  const Time sent = now_;
  gauge_.on_sent(sent);
  std::vector<Duration> times;
  while ((now_ = gauge_.pulse_due(true)) < sent + 500ms) {
    gauge_.take_pulse({.stamp = stamp_of(now_)}, now_ - sent >= kLease, now_);
    times.push_back(now_ - sent);
  }
  EXPECT_LT(times.at(4), 45ms);
  EXPECT_LT(times.size(), 30);
}

TEST_F(LinkGaugeTest, OnlyALateEchoExcusesSilenceAndOnlyOnce) {
  EXPECT_FALSE(echo(pulse(), 40ms));
  EXPECT_TRUE(gauge_.is_full(now_));
  const Pulse late = pulse();
  EXPECT_TRUE(echo(late, kLease));
  EXPECT_FALSE(echo(late, 1ms));
  EXPECT_FALSE(echo({.stamp = stamp_of(now_)}, kLease));  // of no pulse
}

TEST_F(LinkGaugeTest, OnlyALateEchoShowsAQueueAndOnlyForASecond) {
  echo(pulse(), 10ms);
  gauge_.on_late(now_);
  EXPECT_FALSE(gauge_.has_queue(now_));
  echo(pulse(), 40ms);
  EXPECT_TRUE(gauge_.has_queue(now_ + 900ms));
  EXPECT_FALSE(gauge_.has_queue(now_ + 1s));
}

TEST_F(LinkGaugeTest, ALateAnswerOverTheLinksIsNoQueue) {
  const Time sent = now_;
  now_ += 300ms;
  gauge_.on_ack(sent, now_);
  EXPECT_FALSE(gauge_.is_full(now_));
  EXPECT_EQ(reprieve(), 0ns);
}

TEST_F(LinkGaugeTest, AStrainOutlastsThePatienceThatItBuys) {
  echo(pulse(), 300ms);
  EXPECT_EQ(reprieve(), kStrainFor);
  EXPECT_EQ(pulse().kind, Pulse::Kind::kQueued);
  ack();
  EXPECT_TRUE(gauge_.is_strained());
  now_ += kStrainFor;
  EXPECT_EQ(reprieve(), 0ns);
  EXPECT_TRUE(gauge_.is_strained());
  ack();
  EXPECT_FALSE(gauge_.is_strained());
  EXPECT_EQ(pulse().kind, Pulse::Kind::kWell);
}

TEST_F(LinkGaugeTest, EchoesExcuseLinksThatHaveNotRecoveredButNotForEver) {
  echo(pulse(), 300ms);
  now_ += 2 * kStrainFor;
  EXPECT_TRUE(echo(pulse(), 1ms));
  now_ += kDropStrainedAfter;
  EXPECT_FALSE(echo(pulse(), 300ms));
}

TEST_F(LinkGaugeTest, TheWindowShutsBehindAQueueAndOpensByDegrees) {
  echo(pulse(), 300ms);
  EXPECT_EQ(gauge_.window_bytes(true, now_), 0);
  ack();
  EXPECT_EQ(gauge_.window_bytes(false, now_), 0);
  now_ += 100ms;
  int round_trips = 0;
  for (; gauge_.window_bytes(false, now_) < kMiB; ++round_trips)
    gauge_.on_stored(gauge_.window_bytes(false, now_));
  EXPECT_GT(round_trips, 10);
  EXPECT_LT(round_trips, 30);
}

TEST_F(LinkGaugeTest, AfterAShortJamItShutsOnlyIfThatRecursAtOnce) {
  jam();
  EXPECT_GE(gauge_.window_bytes(false, now_), kLeastWindowBytes);
  jam();
  EXPECT_EQ(gauge_.window_bytes(false, now_), 0);
}

TEST_F(LinkGaugeTest, ASingleJamIsOverOnceTheLinkProvesQuick) {
  jam();
  carry(200);
  carry(8, 30ms);
  carry(200);
  EXPECT_TRUE(gauge_.is_strained());
  carry(64);
  EXPECT_FALSE(gauge_.is_strained());
}

TEST_F(LinkGaugeTest, ASecondJamIsRememberedInFull) {
  for (int jams = 0; jams < 2; ++jams, carry(4096)) jam();
  EXPECT_TRUE(gauge_.is_strained());
  carry(16384);
  EXPECT_FALSE(gauge_.is_strained());
}

TEST_F(LinkGaugeTest, EntriesWaitWhenAnswersStopButNotWhenTheyAreAlwaysSlow) {
  const auto exchange_for_a_while = [&](Duration round_trip) {
    for (const Time end = now_ + 2s; now_ < end; now_ += round_trip) {
      gauge_.on_sent(now_);
      gauge_.on_ack(now_, now_ + round_trip);
    }
    gauge_.on_sent(now_);
  };
  exchange_for_a_while(1ms);
  EXPECT_GT(gauge_.window_bytes(false, now_ + 5ms), kMiB);
  EXPECT_LT(gauge_.window_bytes(false, now_ + 20ms), pacing::kMinWindowBytes);
  exchange_for_a_while(20ms);
  EXPECT_GT(gauge_.window_bytes(false, now_ + 20ms), kMiB);
}

TEST_F(LinkGaugeTest, AReplicasExcuseCannotBeRepeated) {
  EXPECT_TRUE(gauge_.on_pulse({Pulse::Kind::kSwamped, 1, 7, now_}));
  EXPECT_FALSE(gauge_.on_pulse({Pulse::Kind::kSwamped, 1, 7, now_}));
}

}  // namespace
}  // namespace ccr::protocol
