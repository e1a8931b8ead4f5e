#include "protocol/congestion.h"

#include <gtest/gtest.h>

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

class CongestionTest : public testing::Test {
 protected:
  void beat(Duration arrives_after, bool stuck = false) {
    stamp_ += kHeartbeatInterval / 1ns;
    now_ += arrives_after;
    congestion_.on_heartbeat({.stamp = stamp_, .stuck = stuck}, now_);
  }
  void beat_for(Duration time, Duration apart) {
    for (const Time end = now_ + time; now_ < end;) beat(apart);
  }

  Congestion congestion_;
  Time now_ = Time() + 1h;
  uint64_t stamp_ = 0;
};

TEST_F(CongestionTest, ASlowClockIsNoQueue) {
  beat_for(1min, kHeartbeatInterval * 109 / 100);
  EXPECT_EQ(congestion_.patience(), kTakeOverAfter);
}

TEST_F(CongestionTest, ALateHeartbeatEarnsPatienceForAWhile) {
  beat_for(1s, kHeartbeatInterval);
  beat(5 * kHeartbeatInterval);
  for (int queued = 0; queued < 4; ++queued) beat(0ms);
  beat_for(1s, kHeartbeatInterval);
  EXPECT_EQ(congestion_.patience(), 600ms);
  beat_for(2s, kHeartbeatInterval);
  EXPECT_EQ(congestion_.patience(), kTakeOverAfter);
}

TEST_F(CongestionTest, AReprieveLastsOnlyWhileHeartbeatsAreTooLateForTheLease) {
  beat(kHeartbeatInterval);
  beat(5 * kHeartbeatInterval);
  beat(kHeartbeatInterval);
  EXPECT_EQ(congestion_.reprieve(), 0ns);  // it sent both within its lease
  beat(kHeartbeatInterval);
  EXPECT_GT(congestion_.reprieve(), 0ns);
  for (int queued = 0; queued < 2; ++queued) beat(0ms);
  EXPECT_EQ(congestion_.reprieve(), 0ns);

  congestion_.forgive(1s);
  beat(1s + kHeartbeatInterval);
  EXPECT_EQ(congestion_.reprieve(), 0ns);
}

TEST_F(CongestionTest, OneHeartbeatThatIsVeryLateEarnsAReprieve) {
  beat(kHeartbeatInterval);
  beat(400ms);
  EXPECT_GT(congestion_.reprieve(), 0ns);
}

TEST_F(CongestionTest, AReprieveThatWasAskedForEndsWithLaterHeartbeats) {
  beat(kHeartbeatInterval);
  congestion_.on_queued_pulse(stamp_, now_);
  beat(kHeartbeatInterval);
  EXPECT_GT(congestion_.reprieve(), 0ns);
  beat_for(kQueuedPulseLasts, kHeartbeatInterval);
  EXPECT_EQ(congestion_.reprieve(), 0ns);
  EXPECT_EQ(congestion_.patience(), 600ms);
}

TEST_F(CongestionTest, PacketsDuringASilenceEarnPatienceUntilItEnds) {
  beat(kHeartbeatInterval);
  congestion_.on_silence(7);
  congestion_.on_silence(7);
  EXPECT_EQ(congestion_.patience(), kTakeOverAfter);
  congestion_.on_silence(8);
  EXPECT_EQ(congestion_.patience(), 600ms);
  beat(kHeartbeatInterval);
  congestion_.on_silence(9);
  EXPECT_EQ(congestion_.patience(), kTakeOverAfter);
}

TEST_F(CongestionTest, AStuckPrimaryEarnsNone) {
  beat(kHeartbeatInterval, true);
  congestion_.on_silence(7);
  congestion_.on_silence(8);
  EXPECT_EQ(congestion_.patience(), kTakeOverAfter);
}

}  // namespace
}  // namespace ccr::protocol
