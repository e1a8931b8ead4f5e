#include "pacing/polling.h"

#include <gtest/gtest.h>

#include <vector>

namespace ccr::pacing {
namespace {

const Time kStart = Time() + 1h;

TEST(Traffic, HeartbeatsAloneAreNeverThick) {
  Traffic traffic;
  for (Time now = kStart; now < kStart + 10s; now += 35ms) {
    for (int answer = 0; answer < 6; ++answer) {
      traffic.on_work(now + answer * 50us);
      ASSERT_FALSE(traffic.is_thick());
    }
  }
}

TEST(Traffic, OneLullDoesNotEndThickWork) {
  Traffic traffic;
  Time now = kStart;
  for (int turn = 0; turn < 100; ++turn) traffic.on_work(now += 200us);
  traffic.on_work(now += 30ms);
  EXPECT_TRUE(traffic.is_thick());
  for (int turn = 0; turn < 10; ++turn) traffic.on_work(now += 30ms);
  EXPECT_FALSE(traffic.is_thick());
}

Crowding::Level level_of(Duration round, size_t loops) {
  Crowding crowding;
  for (Time now = kStart;; now += round) {
    if (const auto level = crowding.on_round(now, now + round, loops)) return *level;
  }
}

TEST(Crowding, FollowsTheWaitForOtherLoops) {
  EXPECT_EQ(level_of(5us, 8), Crowding::Level::kRoomy);
  EXPECT_EQ(level_of(80us, 2), Crowding::Level::kTight);
  EXPECT_EQ(level_of(400us, 2), Crowding::Level::kCrowded);
  EXPECT_EQ(level_of(400us, 1), Crowding::Level::kRoomy);
}

// Greedy processes on one machine, each of whose pollers takes a whole core.
class Machine {
 public:
  Machine(size_t cores, size_t processes) : cores_(static_cast<double>(cores)) {
    for (size_t seed = 0; seed < processes; ++seed) rations_.emplace_back(cores, seed);
  }

  double run(Duration time, double other_work) {
    for (const Time end = now_ + time; now_ < end; now_ += 50ms) {
      const double use = std::min(1.0, (other_work + pollers()) / cores_);
      for (PollerRation& ration : rations_) ration.update(use, ration.allowed(), true, now_);
    }
    return pollers();
  }

 private:
  double pollers() const {
    double total = 0;
    for (const PollerRation& ration : rations_) total += static_cast<double>(ration.allowed());
    return total;
  }

  double cores_;
  std::vector<PollerRation> rations_;
  Time now_ = kStart;
};

TEST(PollerRation, ProcessesShareTheSpareCoresAndLeaveSomeIdle) {
  Machine machine(32, 22);
  const double pollers = machine.run(5s, 8);
  EXPECT_GE(pollers, 12);
  EXPECT_LE(pollers, 18);
  EXPECT_EQ(machine.run(300ms, 30), 0);
}

TEST(PollerRation, ASmallBusyMachineNeverPolls) { EXPECT_EQ(Machine(2, 5).run(60s, 0.5), 0); }

TEST(PollerRation, StallsThatComeAgainMakeItRestLonger) {
  PollerRation ration(32, 1);
  int stalls = 0;
  for (Time now = kStart; now < kStart + 10min; now += 50ms) {
    ration.update(0.1, 0, true, now);
    if (ration.allowed() == 0) continue;
    ration.on_stall(now);
    ++stalls;
  }
  EXPECT_GT(stalls, 5);
  EXPECT_LT(stalls, 20);
}

}  // namespace
}  // namespace ccr::pacing
