// Named failures, each as a short script. The observer checks the promises throughout, as in any run.
#include <gtest/gtest.h>

#include "tests/sim/cluster.h"
#include "tests/sim/recovery.h"
#include "tests/sim/run.h"

namespace ccr::sim {
namespace {

class Scenario : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    expect_protected();
    primary = &cluster.holder(Role::kPrimary)->host();
    standby = &cluster.holder(Role::kStandby)->host();
    witness = &cluster.holder(Role::kWitness)->host();
    world.run_for(500ms);
    cluster.longest_wait = {};
  }

  void expect_protected() {
    world.run_for(1s);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.is_protected() && cluster.all_answered(); }, 10s));
  }
  static void cut(Machine& one, Machine& other) {
    one.cut_off.insert(&other);
    other.cut_off.insert(&one);
  }
  // Only the first gateway, which is left frozen, remembers the replies that the witness's disk loses.
  Machine& roll_back_behind_a_frozen_gateway() {
    cluster.etcd.machine.powered = false;
    witness->disks.back()->back_up();
    world.run_for(1s);
    Machine& restarted = cluster.gateway_machines.back();
    for (Machine* machine : {&primary->machine, &standby->machine, &witness->machine, &restarted})
      cluster.power_off(*machine);
    world.run_for(100ms);
    witness->disks.back()->roll_back();
    cluster.gateway_machines.front().pause();
    cluster.etcd.machine.powered = true;
    for (Machine* machine : {&witness->machine, &restarted}) cluster.start(*machine);
    return cluster.gateway_machines.front();
  }
  // No host is left for another witness.
  void bridge() {
    for (Host& host : cluster.hosts) {
      if (&host != primary && &host != standby) cluster.power_off(host.machine);
    }
    world.run_for(2s);
    EXPECT_TRUE(record().bridge);
  }
  void restart_all() {
    for (Host& host : cluster.hosts) cluster.power_off(host.machine);
    world.run_for(1s);
    for (Host& host : cluster.hosts) cluster.start(host.machine);
  }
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
  void expect_objection_once_the_standby_wakes() {
    standby->machine.resume();
    world.run_for(10s);
    EXPECT_TRUE(record().is_objection());
  }
  void expect_back_unaided() {
    expect_protected();
    EXPECT_EQ(record().generation, 0);
    EXPECT_EQ(cluster.resets, 0);
  }
  Status status() { return cluster.holder(Role::kPrimary)->primary()->status(primary->machine.clock()); }
  const Record& record() const { return cluster.record(); }

  World world{GetParam(), Trace::kNone};
  Cluster cluster{world, {}};
  Host* primary = nullptr;
  Host* standby = nullptr;
  Host* witness = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Scenario, testing::Range<uint64_t>(0, 10));

TEST_P(Scenario, AKilledPrimaryIsReplacedWithoutWaitingForSilence) {
  cluster.kill(primary->machine);
  expect_protected();
  EXPECT_EQ(record().primary.host, standby->machine.name());
  EXPECT_LT(cluster.longest_wait, kTakeOverAfter);
}

TEST_P(Scenario, BacklogsThatAreResentAfterAFailoverAreServedSideBySide) {
  cluster.trading = false;
  expect_protected();
  primary->machine.pause();
  Gateway* first = cluster.gateway_on(cluster.gateway_machines.front());
  Gateway* second = cluster.gateway_on(cluster.gateway_machines.back());
  for (int sent = 0; sent < 10; ++sent) {
    for (Gateway* gateway : {first, second}) gateway->handle([&] { gateway->send_request(); });
    world.run_for(5ms);
  }
  expect_protected();
  const auto [earlier, later] = std::minmax({first->last_answer(), second->last_answer()});
  EXPECT_LE(later - earlier, 4);
}

TEST_P(Scenario, AFrozenPrimaryWakesUpDeposed) {
  Copy* deposed = cluster.holder(Role::kPrimary);
  primary->machine.pause();
  world.run_for(2s);
  primary->machine.resume();
  expect_protected();
  EXPECT_EQ(deposed->primary(), nullptr);
  EXPECT_LT(cluster.longest_wait, 500ms);
}

TEST_P(Scenario, ACutStandbyLinkDropsTheStandbyAndKeepsThePrimary) {
  cut(primary->machine, standby->machine);
  expect_protected();
  EXPECT_EQ(record().term, 1);
  EXPECT_NE(record().replica(Role::kStandby)->host, standby->machine.name());
  EXPECT_LT(cluster.longest_wait, 1s);
}

TEST_P(Scenario, MinutesWithoutEtcdChangeNothingForClients) {
  const uint64_t version = record().version;
  cluster.etcd.machine.powered = false;
  const auto has_other_trouble = [&] {
    const Status now = status();
    return now.state == Status::State::kHolding || (now.state != Status::State::kProtected &&
                                                    now.reason.find("cannot use etcd") == std::string::npos);
  };
  EXPECT_FALSE(cluster.run_until(has_other_trouble, 2min));
  EXPECT_LT(cluster.longest_wait, 50ms);
  EXPECT_NE(status().reason.find("cannot use etcd"), std::string::npos);
  cluster.etcd.machine.powered = true;
  expect_protected();
  EXPECT_EQ(record().version, version);
}

TEST_P(Scenario, AStandbyThatIsCutFromEtcdDoesNotProtect) {
  cut(standby->machine, cluster.etcd.machine);
  world.run_for(6s);
  EXPECT_NE(status().reason.find("cannot use etcd"), std::string::npos);
  EXPECT_LT(cluster.longest_wait, 50ms);
}

TEST_P(Scenario, AStandbyThatIsCutFromTheWitnessDoesNotProtect) {
  cut(standby->machine, witness->machine);
  world.run_for(2500ms);
  EXPECT_NE(status().reason.find("cannot reach the witness"), std::string::npos);
  EXPECT_LT(cluster.longest_wait, 50ms);
  standby->machine.cut_off.clear();
  witness->machine.cut_off.clear();
  expect_protected();
}

TEST_P(Scenario, TheWitnessOutlivesAPowerLossOfEveryHost) {
  restart_all();
  expect_protected();
  EXPECT_EQ(record().term, 2);
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Scenario, AWitnessThatEndsJustBeforeTheOthersLosesNothing) {
  cluster.kill(witness->machine);
  world.run_for(100ms);
  for (Host* host : {primary, standby}) cluster.kill(host->machine);
  world.run_for(1s);
  for (Host* host : {primary, standby, witness}) cluster.start(host->machine);
  expect_protected();
  EXPECT_EQ(record().generation, 0);
}

TEST_P(Scenario, AKilledWitnessIsDroppedWithoutWaitingForSilence) {
  cluster.kill(witness->machine);
  expect_protected();
  EXPECT_LT(cluster.longest_wait, 100ms);
}

TEST_P(Scenario, ABridgeOutlivesAPowerLossThatTookTheWitnessFirst) {
  bridge();
  EXPECT_LT(cluster.longest_wait, 1s);
  restart_all();
  expect_back_unaided();
}

TEST_P(Scenario, ABridgeOutlivesACrashOfTheGuest) {
  bridge();
  const std::optional<Bridge> before = record().bridge;
  cluster.holder(Role::kPrimary)->guest()->doom();
  world.run_for(2s);
  EXPECT_EQ(record().term, 2);
  EXPECT_EQ(record().bridge, before);
  EXPECT_LT(cluster.longest_wait, 1s);
  restart_all();
  expect_back_unaided();
}

TEST_P(Scenario, ADeposedPrimaryHandsItsBridgeBackWithoutARestart) {
  bridge();
  primary->machine.pause();
  world.run_for(2s);
  EXPECT_EQ(record().primary.host, standby->machine.name());
  cluster.power_off(standby->machine);
  primary->machine.resume();
  for (Host& host : cluster.hosts) cluster.start(host.machine);
  expect_back_unaided();
}

TEST_P(Scenario, AStandbyThatFindsNoHostForAWitnessUsesItsOwnDisk) {
  bridge();
  cluster.power_off(primary->machine);
  world.run_for(1s);
  for (Host& host : cluster.hosts) host.takes_witnesses = false;
  cluster.start(witness->machine);
  const Time since = world.now();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.last_reply > since; }, 10s));
  EXPECT_EQ(&cluster.holder(Role::kWitness)->host(), standby);
}

TEST_P(Scenario, ALongBridgeGivesWayToAWitnessBesideThePrimary) {
  bridge();
  world.run_for(kBridgeLongAfter);
  EXPECT_FALSE(record().bridge);
  EXPECT_EQ(&cluster.holder(Role::kWitness)->host(), primary);
  EXPECT_LT(cluster.longest_wait, 1s);
  restart_all();
  expect_back_unaided();
}

TEST_P(Scenario, ABridgeOnAStalledDiskIsDroppedAndReported) {
  bridge();
  cluster.observer.disks_sound = false;
  ++primary->disk_stalls;
  world.run_for(2s);
  EXPECT_NE(status().reason.find("memory alone"), std::string::npos);
  EXPECT_LT(cluster.longest_wait, 1s);
  --primary->disk_stalls;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.holder(Role::kWitness) != nullptr; }, 20s));
}

TEST_P(Scenario, ABridgeIsPartOfAForcedRecoveryAfterEtcdIsLost) {
  bridge();
  const Facts& log = cluster.observer.facts(record().bridge->log.id);
  cluster.etcd.lose_everything();
  restart_all();
  world.run_for(1s);
  EXPECT_FALSE(recover(cluster, false));
  EXPECT_TRUE(recover(cluster, true));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.holder(Role::kWitness) != nullptr; }, 10s));
  EXPECT_GE(cluster.holder(Role::kWitness)->facts().held.index, log.held.index);
  expect_protected();
}

TEST_P(Scenario, ABridgeIsOfUseAgainOnceItsWitnessHasRoom) {
  cluster.observer.disks_sound = false;
  for (Host& host : cluster.hosts) host.disk_full = &host != primary;
  ASSERT_TRUE(cluster.run_until([&] { return record().bridge.has_value(); }, 2s));
  const CopyId log = record().bridge->log.id;
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  cluster.start(primary->machine);
  const Node& handback = cluster.find(log)->node();
  ASSERT_TRUE(cluster.run_until([&] { return !handback.problem().empty(); }, 5s));
  cluster.etcd.lose_everything();
  witness->disk_full = false;
  world.run_for(5s);
  EXPECT_TRUE(recover(cluster, true));
  world.run_for(20ms);
  EXPECT_TRUE(record().bridge);
}

TEST_P(Scenario, ARolledBackBridgeIsRefused) {
  bridge();
  primary->disks.back()->back_up();
  world.run_for(1s);
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  primary->disks.back()->roll_back();
  restart_all();
  world.run_for(8s);
  EXPECT_NE(record().halted.find("rolled back"), std::string::npos);
}

TEST_P(Scenario, ARolledBackDiskIsRefusedUntilTheOperatorInsists) {
  witness->disks.back()->back_up();
  world.run_for(1s);
  for (Host* host : {primary, standby, witness}) cluster.power_off(host->machine);
  witness->disks.back()->roll_back();
  cluster.start(witness->machine);
  world.run_for(5s);
  EXPECT_NE(record().halted.find("rolled back"), std::string::npos);
  EXPECT_FALSE(recover(cluster, false));
  EXPECT_TRUE(recover(cluster, true));
  expect_protected();
  EXPECT_EQ(cluster.resets, 2);
}

TEST_P(Scenario, ARestoredPrimaryWaitsForAFrozenGateway) {
  Machine& gateway = roll_back_behind_a_frozen_gateway();
  const Time last_reply = cluster.last_reply;
  world.run_for(kRetireSilentAfter);
  EXPECT_EQ(record().term, 2);
  gateway.resume();
  world.run_for(2s);
  EXPECT_EQ(cluster.last_reply, last_reply);
  EXPECT_NE(record().halted.find("rolled back"), std::string::npos);
}

TEST_P(Scenario, AGatewayThatComesTooLateStillHaltsARollbackUntilTheOperatorInsists) {
  cluster.observer.tolerates_rollback = true;
  Machine& gateway = roll_back_behind_a_frozen_gateway();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 20s));
  gateway.resume();
  world.run_for(2s);
  EXPECT_NE(record().halted.find("rolled back"), std::string::npos);
  EXPECT_FALSE(recover(cluster, false));
  EXPECT_TRUE(recover(cluster, true));
  expect_protected();
}

TEST_P(Scenario, InputThatCrashesTheGuestCostsOnlyItsConnection) {
  Gateway* gateway = cluster.gateway_on(cluster.gateway_machines.front());
  while (cluster.guest_crashes == 0) {
    gateway->handle([&] { gateway->send_request(Request::Effect::kCrash); });
    world.run_for(100ms);
  }
  expect_protected();
  EXPECT_EQ(record().crash.poisoned.size(), 1);
  EXPECT_EQ(record().primary.host, primary->machine.name());
}

TEST_P(Scenario, ALostEtcdIsRebuiltFromTheCopies) {
  cluster.etcd.lose_everything();
  world.run_for(4s);
  EXPECT_FALSE(cluster.is_protected());
  EXPECT_TRUE(recover(cluster, false));
  expect_protected();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Scenario, ADroppedStandbyDoesNotTakeOverFromARestoredEtcd) {
  restore_etcd_behind_a_frozen_standby();
  expect_objection_once_the_standby_wakes();
  EXPECT_TRUE(recover(cluster, false));
  expect_back_unaided();
}

TEST_P(Scenario, ACopyThatCannotReachARestoredEtcdObjectsThroughAnother) {
  restore_etcd_behind_a_frozen_standby();
  for (Machine* machine : cluster.machines()) {
    if (machine != &standby->machine) cut(*machine, cluster.etcd.machine);
  }
  expect_objection_once_the_standby_wakes();
}

TEST_P(Scenario, AGatewayAloneObjectsToARestoredEtcd) {
  restore_etcd_behind_a_frozen_standby();
  for (Host& host : cluster.hosts) {
    if (&host != standby) cluster.power_off(host.machine);
  }
  expect_objection_once_the_standby_wakes();
  EXPECT_FALSE(recover(cluster, false));
}

TEST_P(Scenario, AGatewayThatIsBeingServedObjectsToARestoredEtcd) {
  const Record old = record();
  restore_etcd_behind_a_frozen_standby();
  for (Host& host : cluster.hosts) {
    if (&host == standby) continue;
    cut(host.machine, cluster.etcd.machine);
    cut(host.machine, standby->machine);
  }
  Gateway* gateway = cluster.gateway_on(cluster.gateway_machines.front());
  gateway->handle([&] { gateway->on_record(old); });  // a real watch is not silent for long
  expect_objection_once_the_standby_wakes();
}

TEST_P(Scenario, AnIdleWorkloadStaysProtectedAndFailsOverAsFast) {
  Cluster idle(world, {.timer_gap = 1h});
  idle.trading = false;
  ASSERT_TRUE(idle.run_until([&] { return idle.is_protected(); }, 10s));
  EXPECT_FALSE(idle.run_until([&] { return !idle.is_protected(); }, 10s));
  idle.holder(Role::kPrimary)->machine().pause();
  world.run_for(kTakeOverAfter + 20ms);
  EXPECT_EQ(idle.record().term, 2);
}

TEST_P(Scenario, AFailoverJustAfterAnOutageOfEtcdIsQuick) {
  cluster.etcd.machine.powered = false;
  world.run_for(20s);
  cluster.etcd.machine.powered = true;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 1s));
  cluster.power_off(primary->machine);
  expect_protected();
  EXPECT_LT(cluster.longest_wait, 500ms);
}

TEST_P(Scenario, AGatewayThatStartsFromARecoveredRecordSurvivesItsLoss) {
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

TEST_P(Scenario, ARecruitThatFreezesAsItIsRecordedIsNoSpare) {
  const CopyId before = record().replica(Role::kWitness)->id;
  const Time began = world.now();
  cluster.kill(witness->machine);
  const auto is_replaced = [&] {
    const Member* now = record().replica(Role::kWitness);
    return now != nullptr && now->id != before;
  };
  while (!is_replaced() && world.now() - began < 5s) world.run_for(100us);
  Copy* recruit = cluster.holder(Role::kWitness);
  ASSERT_NE(recruit, nullptr);
  recruit->machine().pause();
  world.run_for(400ms);
  EXPECT_FALSE(recruit->node().is_spare(Time()));
}

TEST(Simulator, ASeedReplaysExactly) {
  for (uint64_t seed = 0; seed < 50; ++seed) EXPECT_EQ(run(seed, Trace::kNone), run(seed, Trace::kNone));
}

}  // namespace
}  // namespace ccr::sim
