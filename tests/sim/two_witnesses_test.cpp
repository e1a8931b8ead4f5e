// Named failures of a workload with two witnesses: where they live, their boots (W1), and the floor (W2).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class TwoWitnesses : public DiskScenario {
 protected:
  explicit TwoWitnesses(size_t hosts = 3) : DiskScenario({.hosts = hosts}) {}

  Host* either() const { return GetParam() % 2 == 0 ? primary : witness; }
  void stall_the_last_one() {
    cluster.power_off(witness->machine);
    step_until([&] { return witness_on(witness) == 0; });
    world.run_for(500ms);
    cluster.shape.transfer_time = 20ms;
    cluster.longest_wait = {};
    ++primary->disk_stalls;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, TwoWitnesses, kScenarioSeeds);

TEST_P(TwoWitnesses, OutliveAPowerCutAndEitherDisk) {
  cut_power();
  cluster.wipe(*either());
  start_all();
  expect_back_unaided();
}

TEST_P(TwoWitnesses, OutliveAPowerCutInWhichEitherGoesBack) {
  cluster.back_up(*either());
  world.run_for(world.random.between(1ms, 300ms));
  cut_power();
  restart_gateways();
  cluster.roll_back(*either());
  start_all();
  expect_protected();
  EXPECT_EQ(record().generation, 0);
}

TEST_P(TwoWitnesses, EitherDiskMayFillOrStallWithNoResync) {
  stall_transfers();
  GetParam() % 4 < 2 ? void(either()->disk_full = true) : void(++either()->disk_stalls);
  expect_pause_under(700ms);
  EXPECT_TRUE(lags(either()));
  EXPECT_EQ(status().state, Status::State::kUnprotected);
  EXPECT_THAT(status().reason, HasSubstr(either()->machine.name() + " lags"));
  cluster.holder(Role::kPrimary)->guest()->doom();
  expect_pause_under(700ms);
  EXPECT_EQ(record().term, 2);
  cut_power();
  cluster.wipe(*either());
  expect_to_outlive_a_power_cut();
}

TEST_P(TwoWitnesses, OneThatHasRecoveredStandsInForTheOther) {
  stall_transfers();
  Host* const other = either() == primary ? witness : primary;
  ++either()->disk_stalls;
  expect_pause_under(700ms);
  --either()->disk_stalls;
  other->disk_full = true;
  expect_pause_under(700ms);
  EXPECT_NE(witness_on(either()), 0);
  expect_to_outlive_a_power_cut();
}

TEST_P(TwoWitnesses, OutputIsHeldIfBothFail) {
  stall_transfers();
  primary->disk_full = true;
  expect_pause_under(700ms);
  witness->disk_full = true;
  expect_holding("no disk can keep replies");
  expect_to_outlive_a_power_cut();
}

TEST_P(TwoWitnesses, ALastOneThatStallsHoldsRepliesIfOnlyOneDiskIsLeft) {
  stall_the_last_one();
  expect_no_reply_for(3s);
  --primary->disk_stalls;
  expect_pause_under(3s + 200ms);
  EXPECT_NE(witness_on(standby), 0);
}

TEST_P(TwoWitnesses, TheSecondLeavesAFullDiskAndComesBack) {
  primary->disk_full = true;
  expect_protected();
  EXPECT_NE(witness_on(standby), 0);
  primary->disk_full = false;
  const auto has_moved = [&] {
    EXPECT_TRUE(cluster.is_protected()) << status().reason;
    return witness_on(primary) != 0;
  };
  EXPECT_TRUE(cluster.run_until(has_moved, 15s));
  EXPECT_NE(witness_on(witness), 0);
  world.run_for(10s);
  EXPECT_TRUE(std::ranges::all_of(standby->disks, [](const auto& disk) { return disk->facts().destroyed; }));
}

TEST_P(TwoWitnesses, TheSecondFollowsASwitchoverAndTheFarOneStays) {
  const CopyId far = witness_on(witness);
  ASSERT_TRUE(leader().switch_over(primary->machine.clock()));
  step_until([&] { return record().term == 2 && cluster.is_protected(); });
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.is_protected(); }, 2s));
  EXPECT_NE(witness_on(standby), 0);
  EXPECT_EQ(witness_on(witness), far);
  EXPECT_EQ(count_events(" lags: "), 0);
}

TEST_P(TwoWitnesses, ADrainMovesOneButNotThePrimarysOwn) {
  Cluster wide(world, {.hosts = 4});
  ASSERT_TRUE(wide.run_until([&] { return wide.is_protected(); }, 10s));
  ReplicaSet& replicas = wide.holder(Role::kPrimary)->primary()->replicas();
  const std::vector<Member> before = wide.record().witnesses();
  EXPECT_FALSE(replicas.replace(Role::kWitness, "", before.back().id));
  EXPECT_TRUE(replicas.replace(Role::kWitness, "", before.front().id));
  EXPECT_FALSE(wide.run_until([&] { return !wide.is_protected(); }, 2s));
  EXPECT_FALSE(wide.record().names(before.front().id));
  EXPECT_TRUE(wide.record().has_replica(before.back().id));
}

TEST_P(TwoWitnesses, AKilledHostsStepsAsideAtOnce) {
  const Time killed = world.now();
  cluster.kill(primary->machine);
  step_until([&] { return is_released_in(2); });
  EXPECT_LE((world.now() - killed) / 1ms, 30);
  EXPECT_EQ(witness_on(primary), 0);
}

TEST_P(TwoWitnesses, ASilentHostsStepsAsideAtOnce) {
  cluster.power_off(primary->machine);
  step_until([&] { return record().term == 2; });
  const Time sealed = world.now();
  step_until([&] { return is_released_in(2); });
  EXPECT_LE((world.now() - sealed) / 1ms, 25);  // a swap, and a few syncs of up to 2 ms each
}

TEST_P(TwoWitnesses, OneThatHasRestartedCountsOnlyOnceItsBootIsRecorded) {
  const CopyId far = witness_on(witness);
  cluster.etcd.machine.powered = false;
  cluster.kill(witness->machine);
  cluster.start(witness->machine);
  expect_no_reply_for(700ms);
  EXPECT_THAT(status().reason, HasSubstr("the restart of witness"));
  cluster.etcd.machine.powered = true;
  expect_protected();
  ASSERT_EQ(witness_on(witness), far);
  EXPECT_EQ(record().replica(Role::kWitness)->boot, cluster.find(far)->node().self().boot);
}

TEST_P(TwoWitnesses, OneThatHasGoneBackIsFilledAfresh) {
  const CopyId far = witness_on(witness);
  cluster.back_up(*witness);
  world.run_for(1s);
  cluster.kill(witness->machine);
  cluster.roll_back(*witness);
  cluster.start(witness->machine);
  expect_back_unaided();
  EXPECT_FALSE(record().names(far));
}

TEST_P(TwoWitnesses, ABusyPrimaryRaisesTheFloorOnceAMinute) {
  const uint64_t version = record().version;
  world.run_for(1min);
  const Index released = leader().released();
  world.run_for(1min);
  EXPECT_EQ(record().version, version + 2);
  EXPECT_GE(record().floor.index, released);
}

TEST_P(TwoWitnesses, AJoinerThatASwapHasPassedByMustReachItsFloor) {
  cluster.shape.request_gap = 15ms;
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  const auto is_joining = [](const Follower& one) { return one.barrier != 0; };
  standby->machine.distance = 2ms;
  step_until([&] { return std::ranges::any_of(leader().replicas().followers(), is_joining); });
  standby->machine.entry_time = 30ms;
  standby->machine.cut_off.insert(&primary->machine);
  const uint64_t version = record().version;
  world.run_for(100ms);
  cluster.kill(cluster.notary_hosts.front().machine);
  cluster.start(cluster.notary_hosts.front().machine);
  step_until([&] { return record().version > version; });
  standby->machine.cut_off.clear();
  world.run_for(500ms);
  standby->machine.entry_time = {};
  expect_back_unaided();
}

TEST_P(TwoWitnesses, ByThatEtcdShowsARollbackOfAllHosts) {
  for (Host* host : cluster.all_hosts()) cluster.back_up(*host);
  world.run_for(1min);
  cut_power();
  restart_gateways();
  for (Host* host : cluster.all_hosts()) cluster.roll_back(*host);
  start_all();
  expect_no_reply_for(10s);
  EXPECT_THAT(record().halted, HasSubstr("etcd has seen replies"));
}

class TwoWitnessesAndASpare : public TwoWitnesses {
 protected:
  TwoWitnessesAndASpare() : TwoWitnesses(4) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, TwoWitnessesAndASpare, kScenarioSeeds);

// A recruit applies entries before their release, so nobody in its set may lack those (R3, R5).
TEST_P(TwoWitnessesAndASpare, ARecruitJoinsOnlyOnceAllHoldAnEpochFromAfterItsFill) {
  cluster.trading = false;
  cluster.shape.timer_gap = 10000h;
  world.run_for(1s);
  const Index filled_at = leader().log().last().index;
  const CopyId leaving = record().replica(Role::kStandby)->id;
  leader().lull().disturb();
  ASSERT_TRUE(leader().replicas().replace(Role::kStandby, ""));
  step_until([&] { return !record().has_replica(leaving) && record().replica(Role::kStandby) != nullptr; });
  for (const Member& replica : record().replicas)
    EXPECT_GT(cluster.observer.facts(replica.id).held.index, filled_at);
}

TEST_P(TwoWitnessesAndASpare, ALastOneThatStallsLeavesAsSoonAsAnotherIsFilled) {
  stall_the_last_one();
  expect_pause_under(350ms);
  EXPECT_EQ(witness_on(primary), 0);
}

}  // namespace
}  // namespace ccr::sim
