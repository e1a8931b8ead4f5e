// Named failures of etcd: an outage, a loss, and a restore from a backup (R11).
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class EtcdTrouble : public Scenario {
 protected:
  // The frozen standby misses its own removal, and etcd then forgets that too.
  void restore_etcd_behind_a_frozen_standby() {
    const Lookup backup = cluster.etcd.state();
    standby->machine.pause();
    world.run_for(1s);
    expect_protected();
    cluster.etcd.machine.powered = false;
    world.run_for(1s);
    cluster.restore_etcd(backup);
  }
  void expect_no_takeover_once_the_standby_wakes() {
    standby->machine.resume();
    world.run_for(10s);
    EXPECT_EQ(record().term, 1);
  }
  // No operator is needed.
  void expect_back_once_all_have_returned() {
    for (Machine* machine : cluster.machines()) {
      machine->cut_off.clear();
      machine->resume();
      cluster.start(*machine);
    }
    world.run_for(2s);
    expect_protected();
    expect_service();
    EXPECT_EQ(record().generation, 0);
    EXPECT_TRUE(cluster.observer.holds_released(cluster.holder(Role::kPrimary)->facts()));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, EtcdTrouble, kScenarioSeeds);

TEST_P(EtcdTrouble, ALostEtcdIsRebuiltFromTheCopies) {
  cluster.etcd.lose_everything();
  world.run_for(4s);
  EXPECT_FALSE(cluster.is_protected());
  EXPECT_TRUE(recover(cluster, false));
  expect_protected();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(EtcdTrouble, ADroppedStandbyDoesNotTakeOverFromARestoredEtcd) {
  restore_etcd_behind_a_frozen_standby();
  expect_no_takeover_once_the_standby_wakes();
  expect_back_once_all_have_returned();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(EtcdTrouble, NorIfItAloneReachesEtcd) {
  restore_etcd_behind_a_frozen_standby();
  for (Machine* machine : cluster.machines()) {
    if (machine != &standby->machine) cut(*machine, cluster.etcd.machine);
  }
  expect_no_takeover_once_the_standby_wakes();
  EXPECT_TRUE(cluster.etcd.state().record == record());
  expect_back_once_all_have_returned();
}

TEST_P(EtcdTrouble, NorIfEveryOtherHostIsAway) {
  restore_etcd_behind_a_frozen_standby();
  for (Host& host : cluster.hosts) {
    if (&host != standby) cluster.power_off(host.machine);
  }
  expect_no_takeover_once_the_standby_wakes();
  EXPECT_FALSE(recover(cluster, false));
  expect_back_once_all_have_returned();
}

TEST_P(EtcdTrouble, NorIfTheOthersServeWhereNeitherItNorEtcdCanSee) {
  const Record old = record();
  restore_etcd_behind_a_frozen_standby();
  for (Host& host : cluster.hosts) {
    if (&host == standby) continue;
    cut(host.machine, cluster.etcd.machine);
    cut(host.machine, standby->machine);
  }
  Gateway* gateway = cluster.gateway_on(cluster.gateway_machines.front());
  gateway->handle([&] { gateway->on_record(old); });  // a real watch is not silent for long
  expect_no_takeover_once_the_standby_wakes();
  expect_back_once_all_have_returned();
}

TEST_P(EtcdTrouble, AFailoverJustAfterAnOutageOfEtcdIsQuick) {
  cluster.etcd.machine.powered = false;
  world.run_for(20s);
  cluster.etcd.machine.powered = true;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 1s));
  cluster.power_off(primary->machine);
  expect_protected();
  EXPECT_LT(cluster.longest_wait, 500ms);
}

TEST_P(EtcdTrouble, TheStandbyGoesFirstThoughItFindsEtcdAgainLater) {
  const CopyId successor = cluster.holder(Role::kStandby)->id();
  cluster.etcd.machine.powered = false;
  cluster.power_off(primary->machine);
  world.run_for(10s);
  cut(standby->machine, cluster.etcd.machine);
  cluster.etcd.machine.powered = true;
  world.run_for(1s);
  standby->machine.cut_off.clear();
  cluster.etcd.machine.cut_off.clear();
  world.run_for(7s);
  EXPECT_EQ(record().primary.id, successor);
}

TEST_P(EtcdTrouble, AWitnessDoesNotWaitForAStandbyThatHasLostEtcd) {
  const CopyId restore = cluster.new_id() + 1;
  cut(standby->machine, cluster.etcd.machine);
  cluster.power_off(primary->machine);
  world.run_for(kRestoreAfter + 400ms);
  EXPECT_NE(cluster.find(restore), nullptr);
}

TEST_P(EtcdTrouble, AGatewayThatStartsFromARecoveredRecordSurvivesItsLoss) {
  Machine& gateway = cluster.gateway_machines.front();
  cluster.kill(gateway);
  Record recovered = record();
  recovered.primary = {};
  recovered.term = recovered.version += 4;
  cluster.etcd.put(recovered);
  cluster.start(gateway);
  cluster.etcd.lose_everything();
  EXPECT_TRUE(recover(cluster, false));
  expect_protected();
}

TEST_P(EtcdTrouble, AWitnessThatNeverReadItsRecordOutwaitsARestoredEtcd) {
  const Lookup backup = cluster.etcd.state();
  for (Host& host : cluster.hosts) {
    if (&host != primary) cut(host.machine, cluster.etcd.machine);
  }
  cluster.power_off(witness->machine);
  const auto has_new_witness = [&] {
    const Copy* copy = cluster.holder(Role::kWitness);
    return copy != nullptr && &copy->host() != primary;
  };
  ASSERT_TRUE(cluster.run_until(has_new_witness, 5s));
  const Copy& recruit = *cluster.holder(Role::kWitness);
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  for (Machine& gateway : cluster.gateway_machines) gateway.pause();
  world.run_for(5s);
  cluster.restore_etcd(backup);
  cluster.etcd.machine.cut_off.clear();
  recruit.machine().cut_off.clear();
  world.run_for(2s);
  for (Machine& gateway : cluster.gateway_machines) gateway.resume();
  world.run_for(10s);
  EXPECT_TRUE(recruit.alive());
  expect_back_once_all_have_returned();
}

// Its old replicas still answer it, and know no more than it does.
TEST_P(EtcdTrouble, APrimaryThatNeverLearntOfItsLastSwapOutwaitsARestoredEtcd) {
  const Lookup backup = cluster.etcd.state();
  ReplicaSet& replicas = cluster.holder(Role::kPrimary)->primary()->replicas();
  ASSERT_TRUE(replicas.replace(Role::kStandby, ""));
  step_until([&] { return replicas.followers().back().proposed; });
  Machine& recruit = cluster.find(replicas.followers().back().member().id)->machine();
  for (Host* host : {primary, standby, witness}) {
    cluster.etcd.machine.cut_off.insert(&host->machine);
    cut(host->machine, recruit);
  }
  world.run_for(5s);
  cluster.restore_etcd(backup);
  cluster.etcd.machine.cut_off.clear();
  world.run_for(10s);
  expect_back_once_all_have_returned();
}

TEST_P(EtcdTrouble, ASlowEtcdEndsProtectionAndStillLetsAStandbyTakeOver) {
  const CopyId successor = cluster.holder(Role::kStandby)->id();
  cluster.etcd.slowness = 1300ms;
  world.run_for(10s);
  EXPECT_EQ(status().state, Status::State::kUnprotected);
  primary->machine.pause();
  world.run_for(4s);
  EXPECT_EQ(record().primary.id, successor);
  cluster.etcd.slowness = {};
  expect_back_unaided();
}

TEST_P(EtcdTrouble, AnOldWitnessWaitsForHostsThatBootLateAfterARestore) {
  const Lookup backup = cluster.etcd.snapshot();
  cluster.power_off(witness->machine);
  expect_protected();
  for (Machine* machine : cluster.machines()) {
    if (machine != &cluster.etcd.machine) cluster.power_off(*machine);
  }
  const Record last = record();
  cluster.restore_etcd(backup);
  for (Host& host : cluster.hosts) {
    if (host.machine.name() != last.replica(Role::kWitness)->host) cluster.start(host.machine);
  }
  for (Machine& gateway : cluster.gateway_machines) cluster.start(gateway);
  world.run_for(1min);
  const Record& stored = cluster.etcd.state().record;
  EXPECT_TRUE(stored == last);
  EXPECT_FALSE(recover(cluster, false));
  expect_back_once_all_have_returned();
}

TEST_P(EtcdTrouble, AStandbyThatWasAwayForAMomentDoesNotTakeOverFromASnapshot) {
  const Lookup backup = cluster.etcd.snapshot();
  standby->machine.pause();
  world.run_for(1s);
  ASSERT_GT(record().version, backup.record.version);
  for (Machine* machine : cluster.machines()) {
    if (machine != &cluster.etcd.machine && machine != &standby->machine && machine != &witness->machine)
      machine->pause();
  }
  cluster.power_off(primary->machine);
  cut(witness->machine, cluster.etcd.machine);
  cluster.restore_etcd(backup);
  standby->machine.resume();
  world.run_for(20s);
  EXPECT_EQ(record().term, backup.record.term);
  expect_back_once_all_have_returned();
}

TEST_P(EtcdTrouble, AWorkloadWhoseCopiesAllAnswerOutlastsARestoreUnaided) {
  cluster.restore_etcd(cluster.etcd.snapshot());
  world.run_for(kLookupInterval + 1s);
  EXPECT_FALSE(cluster.etcd.state().predates_restore());
  EXPECT_LT(cluster.longest_wait, 200ms);
  expect_back_unaided();
  cluster.power_off(primary->machine);
  expect_back_unaided();
  EXPECT_LT(cluster.longest_wait, 1s);
}

}  // namespace
}  // namespace ccr::sim
