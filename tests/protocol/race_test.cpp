#include "protocol/liveness/race.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <random>

namespace ccr::protocol {
namespace {

constexpr CopyId kStandby = 1;
constexpr CopyId kHome = 2;
constexpr CopyId kFar = 3;
constexpr CopyId kRecruit = 4;
constexpr Duration kStep = 250us;

class RaceTest : public testing::Test {
 protected:
  // An entry is made at each step. `wait` says how long a replica takes for one that is made now.
  void run(Duration time, const std::function<Duration(CopyId)>& wait) {
    for (const Time end = now + time; now < end; now += kStep) {
      ++last;
      for (Race::Runner& runner : runners) {
        std::deque<Time>& due = acks[runner.id];
        due.push_back(now + wait(runner.id));
        for (; !due.empty() && due.front() <= now; due.pop_front()) ++runner.held;
      }
      if (!is_stalled()) race.tick(runners, last, now);
      if (race.straggler(now) != 0) ++accused[race.straggler(now)];
    }
  }
  static auto only(CopyId late, Duration wait) {
    return [=](CopyId id) { return id == late ? wait : Duration(500us); };
  }
  Duration stall_in_each_second(Duration stall) const {
    return std::max<Duration>(500us, stall - now.time_since_epoch() % 1s);
  }

  Race race;
  std::vector<Race::Runner> runners{{kStandby}, {kHome}, {kFar}};
  std::map<CopyId, std::deque<Time>> acks;
  std::map<CopyId, int> accused;
  std::function<bool()> is_stalled = [] { return false; };  // the primary
  Index last = 0;
  Time now = Time() + 1h;
};

TEST_F(RaceTest, TheLaterAReplicaIsTheSoonerItIsNamed) {
  run(2900ms, only(kFar, 20ms));
  EXPECT_EQ(race.straggler(now), 0);
  run(300ms, only(kFar, 20ms));
  EXPECT_EQ(race.straggler(now), kFar);
  run(3s, only(0, 0ms));
  EXPECT_EQ(race.straggler(now), 0);
  run(6s, only(kStandby, 2250us));
  EXPECT_EQ(race.straggler(now), 0);
  run(3s, only(kStandby, 2250us));
  EXPECT_EQ(race.straggler(now), kStandby);
}

TEST_F(RaceTest, OneThatManagesFewRoundsIsNamedToo) {
  run(5s, only(kFar, 300ms));
  EXPECT_EQ(race.straggler(now), kFar);
}

TEST_F(RaceTest, AStallInEachSecondCounts) {
  run(4500ms, [&](CopyId id) { return id == kHome ? stall_in_each_second(100ms) : 500us; });
  EXPECT_EQ(race.straggler(now), kHome);
}

TEST_F(RaceTest, AMomentOrAMillisecondDoesNot) {
  for (int bursts = 0; bursts < 10; ++bursts) {
    run(200ms, only(kFar, 200ms));
    run(4800ms, only(kFar, 1500us));
  }
  EXPECT_TRUE(accused.empty());
}

TEST_F(RaceTest, NorDoesWhatTwoShareOrWhatWanders) {
  run(20s, [](CopyId id) { return id == kStandby ? 500us : 20000us; });
  for (CopyId turn = 0; turn < 20; ++turn) run(1500ms, only(kHome + turn % 2, 20ms));
  EXPECT_TRUE(accused.empty());
}

TEST_F(RaceTest, NorDoesNoiseThatAllHave) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): it must repeat
  run(10min, [&](CopyId) { return 1ms * static_cast<int>(random() % 1000 == 0 ? random() % 40 : 1); });
  EXPECT_TRUE(accused.empty());
}

TEST_F(RaceTest, NorDoesDistanceOrAShortLink) {
  runners[2].round_trip = 10ms;
  run(20s, only(kFar, 11ms));
  runners[0].is_excused = true;
  run(20s, only(kStandby, 50ms));
  EXPECT_TRUE(accused.empty());
}

TEST_F(RaceTest, AStallOfThePrimaryIsNotHeldAgainstTheLastToAnswer) {
  is_stalled = [&] { return now.time_since_epoch() % 50ms < 30ms; };
  run(20s, only(kFar, 1250us));
  EXPECT_TRUE(accused.empty());
}

TEST_F(RaceTest, NorIsAStallThatThePrimaryHasToo) {
  for (int seconds = 0; seconds < 20; ++seconds) {
    race.on_own_stall(80ms);
    run(1s, [&](CopyId id) { return id == kFar ? stall_in_each_second(100ms) : 500us; });
  }
  EXPECT_TRUE(accused.empty());
}

TEST_F(RaceTest, AVerdictLapsesWithTheTraffic) {
  run(4s, only(kFar, 20ms));
  now += 5s;
  EXPECT_EQ(race.straggler(now), 0);
  run(1500ms, only(kFar, 20ms));
  EXPECT_EQ(race.straggler(now), 0);
}

TEST_F(RaceTest, ARecruitMustBeClearlyQuickerInTheSameRounds) {
  run(4s, only(kFar, 20ms));
  runners.push_back({.id = kRecruit, .held = last, .is_recruit = true});
  run(4s, [](CopyId id) { return id == kFar ? 20ms : id == kRecruit ? 15ms : 1ms; });
  EXPECT_EQ(race.straggler(now), kFar);
  EXPECT_FALSE(race.has_beaten_straggler(kRecruit));
  run(1500ms, only(kFar, 20ms));
  EXPECT_TRUE(race.has_beaten_straggler(kRecruit));
}

}  // namespace
}  // namespace ccr::protocol
