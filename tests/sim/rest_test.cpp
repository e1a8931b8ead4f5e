// A workload that rests costs little, and loses nothing by it (Q1 to Q4).
#include <gmock/gmock.h>

#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class Resting : public Scenario {
 protected:
  Resting() : Scenario({.timer_gap = 1000h}) {}

  void SetUp() override {
    Scenario::SetUp();
    cluster.trading = false;
    cluster.shape.request_gap = 1000h;
    world.run_for(6s);
    fall_asleep();
  }
  void fall_asleep() {
    ASSERT_TRUE(cluster.run_until([&] { return steps_in(1s) <= kMostSteps; }, 10s));
    world.run_for(world.random.between(0s, 1s));
    cluster.longest_wait = {};
  }
  uint64_t steps_in(Duration time) {
    const uint64_t before = cluster.steps;
    world.run_for(time);
    return cluster.steps - before;
  }
  Duration time_a_request() {
    Gateway& asker = *cluster.gateway_on(gateway);
    cluster.longest_wait = {};
    asker.handle([&] { asker.send_burst(1); });
    EXPECT_TRUE(cluster.run_until([&] { return asker.all_answered(); }, 5s));
    return cluster.longest_wait;
  }
  void expect_unprotected_soon(const std::string& reason) {
    world.run_for(990ms);
    for (int look = 0; look < 30; ++look, world.run_for(100ms))
      ASSERT_THAT(status().reason, testing::HasSubstr(reason)) << look;
    for (Machine* machine : cluster.machines()) machine->cut_off.clear();
    expect_protected();
    EXPECT_EQ(record().term, 1);
    fall_asleep();
  }
  Copy& leader() { return *cluster.holder(Role::kPrimary); }

  static constexpr uint64_t kMostSteps = 35;  // in a second, against over 300 while it is awake
  Machine& gateway = cluster.gateway_machines.front();
};

INSTANTIATE_TEST_SUITE_P(Seeds, Resting, kScenarioSeeds);

TEST_P(Resting, ItWakesSeldomAndStaysProtected) {
  const Record before = record();
  const uint64_t steps = cluster.steps;
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.is_protected() || !cluster.all_answered(); }, 30s));
  EXPECT_LE(cluster.steps - steps, 30 * kMostSteps);
  EXPECT_EQ(record(), before);
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Resting, TheFirstReplyTakesNoFurtherRoundTrip) {
  primary->machine.distance = 5ms;
  world.run_for(5s);
  fall_asleep();
  EXPECT_LT(time_a_request(), 28ms);  // from the gateway and back, and to the replicas and back
}

TEST_P(Resting, ItRestsAgainSoonAfterALoneRequest) {
  time_a_request();
  world.run_for(800ms);
  EXPECT_LE(steps_in(2s), 2 * kMostSteps);
}

TEST_P(Resting, ItHoldsNoLease) {
  step_until([&] { return leader().primary()->presumed_status(primary->machine.clock()).has_value(); });
  world.run_for(100ms);
  step_until([&] { return leader().primary()->presumed_status(primary->machine.clock()).has_value(); });
  cut(primary->machine, standby->machine);
  leader().handle([&] { leader().primary()->lull().hurry_round(); });
  world.run_for(kLease + 1ms);
  EXPECT_EQ(status().state, Status::State::kHolding);
}

TEST_P(Resting, ASilentHostIsReplacedUnasked) {
  GetParam() % 2 == 0 ? primary->machine.pause() : cluster.power_off(primary->machine);
  EXPECT_TRUE(cluster.run_until([&] { return record().term == 2; }, kTakeOverAfter + 20ms));
  EXPECT_LT(time_a_request(), 300ms);
}

TEST_P(Resting, AKilledHostIsReplacedAtOnce) {
  cluster.kill(primary->machine);
  EXPECT_LT(time_a_request(), 150ms);
}

TEST_P(Resting, ADeafHostIsReplacedWithinASecond) {
  deafen(primary->machine);
  EXPECT_LT(time_a_request(), 1s);
}

TEST_P(Resting, AStuckThreadIsReplacedWithinASecondOfARequest) {
  leader().hold(1h);
  EXPECT_LT(time_a_request(), 700ms);
}

TEST_P(Resting, AndWithoutOneOnceItMissesItsRound) {
  leader().hold(1h);
  EXPECT_TRUE(cluster.run_until([&] { return record().term == 2; }, kRestInterval + 400ms));
}

TEST_P(Resting, APrimaryThatNoGatewayReachesGivesWayWithinASecond) {
  for (Machine& machine : cluster.gateway_machines) cut(machine, primary->machine);
  EXPECT_LT(time_a_request(), 1s);
}

TEST_P(Resting, ASilentStandbyEndsProtection) {
  standby->machine.pause();
  world.run_for(400ms);
  EXPECT_FALSE(cluster.is_protected());
  expect_protected();
}

TEST_P(Resting, SoDoesACutBetweenTheStandbyAndTheWitness) {
  cut(standby->machine, witness->machine);
  expect_unprotected_soon("cannot reach the witness");
}

TEST_P(Resting, OrBetweenAGatewayAndTheStandby) {
  GetParam() % 2 == 0 ? cut(gateway, standby->machine) : void(gateway.cut_off.insert(&standby->machine));
  expect_unprotected_soon("a gateway cannot reach standby");
}

TEST_P(Resting, OrBetweenAGatewayAndThePrimary) {
  cut(gateway, primary->machine);
  expect_unprotected_soon("a gateway cannot reach the primary");
}

TEST_P(Resting, OrAStandbyThatKeepsStalling) {
  bool is_noticed = false;
  for (int stall = 0; stall < 12; ++stall) {
    standby->machine.pause();
    world.run_for(75ms);
    standby->machine.resume();
    world.run_for(5ms);
    is_noticed |= status().reason.find("stalling") != std::string::npos;
  }
  EXPECT_TRUE(is_noticed);
}

TEST_P(Resting, AShortStallOfAnyMachineChangesNothing) {
  const Record before = record();
  for (Machine* machine : {&primary->machine, &standby->machine, &witness->machine, &gateway}) {
    machine->pause();
    world.run_for(125ms);
    machine->resume();
    fall_asleep();
  }
  expect_same_copies(before, 0);
}

TEST_P(Resting, ItSleepsThroughAnOutageOfEtcd) {
  const Record before = record();
  cluster.etcd.machine.powered = false;
  world.run_for(10s);
  EXPECT_THAT(status().reason, testing::HasSubstr("cannot use etcd"));
  EXPECT_LE(steps_in(5s), 5 * 2 * kMostSteps);
  cluster.etcd.machine.powered = true;
  expect_protected();
  EXPECT_EQ(record(), before);
}

}  // namespace
}  // namespace ccr::sim
