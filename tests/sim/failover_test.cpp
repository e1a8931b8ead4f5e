// Named failures of hosts, disks, links and guests, each as a short script.
#include "tests/sim/run.h"
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class Failover : public Scenario {
 protected:
  // Only the first gateway, which is left frozen, remembers the replies that all the hosts' disks lose.
  Machine& roll_back_behind_a_frozen_gateway() {
    for (Host* host : cluster.all_hosts()) cluster.back_up(*host);
    world.run_for(1s);
    Machine& frozen = cluster.gateway_machines.front();
    std::vector<Machine*> others = cluster.machines();
    std::erase(others, &frozen);
    for (Machine* machine : others) cluster.power_off(*machine);
    world.run_for(100ms);
    for (Host* host : cluster.all_hosts()) cluster.roll_back(*host);
    frozen.pause();
    for (Machine* machine : others) cluster.start(*machine);
    return frozen;
  }
};

// Two more hosts are only notaries, so each side of a cut may reach a quorum.
class ThreeHostFailover : public Scenario {
 protected:
  ThreeHostFailover() : Scenario({.hosts = 3}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, Failover, kScenarioSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, ThreeHostFailover, kScenarioSeeds);

TEST_P(Failover, AKilledPrimaryIsReplacedWithoutWaitingForSilence) {
  cluster.kill(primary->machine);
  expect_protected();
  EXPECT_EQ(record().primary.host, standby->machine.name());
  EXPECT_LT(cluster.longest_wait, kTakeOverAfter);
}

TEST_P(Failover, BacklogsThatAreResentAfterAFailoverAreServedSideBySide) {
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

TEST_P(Failover, AFrozenPrimaryWakesUpDeposed) {
  Copy* deposed = cluster.holder(Role::kPrimary);
  primary->machine.pause();
  world.run_for(2s);
  primary->machine.resume();
  expect_protected();
  EXPECT_EQ(deposed->primary(), nullptr);
  EXPECT_LT(cluster.longest_wait, 500ms);
}

TEST_P(Failover, ACutStandbyLinkDropsTheStandbyAndKeepsThePrimary) {
  cut(primary->machine, standby->machine);
  expect_protected();
  EXPECT_EQ(record().term, 1);
  EXPECT_NE(record().replica(Role::kStandby)->host, standby->machine.name());
  EXPECT_LT(cluster.longest_wait, 1s);
}

TEST_P(Failover, MinutesWithoutEtcdChangeNothingForClients) {
  const Record before = record();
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
  Record raised = before;
  raised.floor = record().floor;
  EXPECT_EQ(record(), descended_from(before, raised));
}

TEST_P(Failover, AStandbyThatIsCutFromEtcdDoesNotProtect) {
  cut(standby->machine, cluster.etcd.machine);
  world.run_for(6s);
  EXPECT_NE(status().reason.find("cannot use etcd"), std::string::npos);
  EXPECT_LT(cluster.longest_wait, 50ms);
}

TEST_P(Failover, AStandbyThatIsCutFromTheWitnessDoesNotProtect) {
  cut(standby->machine, witness->machine);
  world.run_for(2500ms);
  EXPECT_NE(status().reason.find("cannot reach the witness"), std::string::npos);
  EXPECT_LT(cluster.longest_wait, 50ms);
  standby->machine.cut_off.clear();
  witness->machine.cut_off.clear();
  expect_protected();
}

TEST_P(Failover, AStandbyThatIsCutFromAGatewayDoesNotProtect) {
  Machine& gateway = cluster.gateway_machines.front();
  cut(standby->machine, gateway);
  world.run_for(3s);
  EXPECT_EQ(status().state, Status::State::kUnprotected);
  EXPECT_NE(status().reason.find("a gateway cannot reach standby"), std::string::npos);
  EXPECT_LT(cluster.longest_wait, 50ms);
  standby->machine.cut_off.clear();
  gateway.cut_off.clear();
  expect_protected();
}

TEST_P(ThreeHostFailover, AStandbyThatReachesNoHostLeavesThePrimaryAlone) {
  for (Host& host : cluster.hosts) {
    if (&host != standby) cut(standby->machine, host.machine);
  }
  for (Host& host : cluster.hosts) {
    if (&host != primary && &host != standby) cluster.power_off(host.machine);
  }
  world.run_for(3s);
  cluster.start(witness->machine);
  expect_service();
  EXPECT_EQ(record().term, 1);
}

TEST_P(ThreeHostFailover, AWitnessThatReachesNoHostLeavesThePrimaryAlone) {
  for (Host& host : cluster.hosts) {
    if (&host != witness) cut(witness->machine, host.machine);
    if (&host != primary && &host != witness) cluster.power_off(host.machine);
  }
  world.run_for(3s);
  cluster.start(standby->machine);
  expect_service();
  EXPECT_EQ(record().term, 1);
}

TEST_P(Failover, AWitnessDoesNotWaitForABrokenStandby) {
  cluster.power_off(primary->machine);
  Copy& copy = *cluster.holder(Role::kStandby);
  copy.handle([&] { copy.node().replica()->on_store_failed("it is out of memory"); });
  world.run_for(kRestoreAfter + 400ms);
  EXPECT_EQ(record().term, 2);
}

TEST_P(Failover, APrimaryThatWentDeafJustAfterAReadDropsNoReplica) {
  const uint64_t version = record().version;
  witness->machine.pause();
  world.run_for(50ms);
  Copy& copy = *cluster.holder(Role::kPrimary);
  copy.handle([&] { copy.node().refresh(); });
  world.run_for(50ms);
  cluster.etcd.machine.cut_off.insert(&primary->machine);
  world.run_for(700ms);
  EXPECT_EQ(cluster.etcd.state().record.version, version);
}

TEST_P(Failover, AStandbyThatHasGoneDeafToEtcdDeposesNobody) {
  cluster.etcd.machine.cut_off.insert(&standby->machine);
  primary->machine.pause();
  world.run_for(1s);
  EXPECT_EQ(cluster.etcd.state().record.term, 1);
}

TEST_P(Failover, TheOtherWitnessGoesOnIfBothReplicasGoDeafAsOneTakesOver) {
  primary->machine.pause();
  step_until([&] { return record().term > 1; });
  for (Host* host : {standby, witness}) deafen(host->machine);
  primary->machine.resume();
  world.run_for(1s);
  expect_service();
}

// No standby is filled in time, so the witnesses go on, and a restore may land on a host that is cut off too.
TEST_P(Failover, GatewaysThatReachNeitherPrimaryNorStandbyKeepTheirClientsThoughFillsAreSlow) {
  cluster.shape.transfer_time = 2s;
  for (Machine& gateway : cluster.gateway_machines) {
    cut(gateway, primary->machine);
    cut(gateway, standby->machine);
  }
  world.run_for(30s);
  expect_service();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Failover, APrimaryWithNoStandbyThatNoGatewayReachesGivesWayBeforeItRetiresThem) {
  cluster.shape.transfer_time = 20s;
  cluster.power_off(standby->machine);
  world.run_for(2s);
  cluster.shape.transfer_time = 200ms;
  for (Machine& gateway : cluster.gateway_machines) cut(gateway, primary->machine);
  EXPECT_TRUE(cluster.run_until([&] { return record().term > 1; }, 3s));
  expect_service();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Failover, AGatewayLearnsOfItsRetirementAsItWakes) {
  Machine& gateway = cluster.gateway_machines.front();
  gateway.pause();
  world.run_for(kRetireSilentAfter + 1s);
  gateway.resume();
  world.run_for(1ms);
  EXPECT_EQ(cluster.resets, 1);
}

TEST_P(Failover, AQueueThatGrowsAtThePrimaryIsNoDeath) {
  for (const Duration lag : {50ms, 100ms, 200ms, 400ms}) {
    primary->machine.lag = lag;
    world.run_for(2 * lag);
  }
  world.run_for(5s);
  primary->machine.lag = {};
  expect_protected();
  EXPECT_EQ(record().term, 1);
}

TEST_P(Failover, TheWitnessOutlivesAPowerLossOfEveryHost) {
  restart_all();
  expect_protected();
  EXPECT_EQ(record().term, 2);
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Failover, AWitnessThatEndsJustBeforeTheOthersLosesNothing) {
  cluster.kill(witness->machine);
  world.run_for(100ms);
  for (Host* host : {primary, standby}) cluster.kill(host->machine);
  world.run_for(1s);
  for (Host* host : {primary, standby, witness}) cluster.start(host->machine);
  expect_protected();
  EXPECT_EQ(record().generation, 0);
}

TEST_P(Failover, AKilledWitnessIsDroppedWithoutWaitingForSilence) {
  cluster.kill(witness->machine);
  expect_protected();
  EXPECT_LT(cluster.longest_wait, 100ms);
}

TEST_P(Failover, AHostWhoseReplicaHasJustFailedIsNotAskedForTheNext) {
  ++witness->disk_stalls;
  world.run_for(1500ms);
  EXPECT_TRUE(cluster.is_protected());
  EXPECT_EQ(witness->disks.size(), 1);
}

TEST_P(Failover, AGatewayWithoutEtcdLeavesAPrimaryThatDoesNotKnowItIsDeposed) {
  for (Machine& gateway : cluster.gateway_machines) cut(gateway, cluster.etcd.machine);
  for (Machine* machine : cluster.machines()) {
    if (cluster.gateway_on(*machine) == nullptr && machine != &primary->machine)
      cut(primary->machine, *machine);
  }
  expect_service();
}

TEST_P(Failover, ARolledBackDiskIsRefusedUntilTheOperatorInsists) {
  for (Host* host : {primary, witness}) cluster.back_up(*host);
  world.run_for(1s);
  for (Host* host : {primary, standby, witness}) cluster.power_off(host->machine);
  for (Host* host : {primary, witness}) cluster.roll_back(*host);
  for (Host* host : {primary, standby, witness}) cluster.start(host->machine);
  world.run_for(5s);
  EXPECT_NE(record().halted.find("rolled back"), std::string::npos);
  EXPECT_FALSE(recover(cluster, false));
  EXPECT_TRUE(recover(cluster, true));
  expect_protected();
  EXPECT_EQ(cluster.resets, 2);
}

TEST_P(Failover, AStandbyKeepsWhatRolledBackWitnessesLack) {
  step_until([&] { return cluster.all_answered(); });
  for (Host* host : {primary, witness}) cluster.back_up(*host);
  step_until([&, since = world.now()] { return cluster.last_reply > since; });
  cut(standby->machine, cluster.etcd.machine);  // so that the witness goes first
  for (Host* host : {primary, witness}) cluster.power_off(host->machine);
  for (Host* host : {primary, witness}) cluster.roll_back(*host);
  for (Machine& gateway : cluster.gateway_machines) gateway.pause();
  for (Host* host : {primary, witness}) cluster.start(host->machine);
  ASSERT_TRUE(cluster.run_until([&] { return record().term > 1; }, 20s));
  world.run_for(2s);
  for (Machine& gateway : cluster.gateway_machines) gateway.resume();
  for (Machine* machine : {&standby->machine, &cluster.etcd.machine}) machine->cut_off.clear();
  expect_protected();
  EXPECT_EQ(record().generation, 0);
}

TEST_P(Failover, ARestoredPrimaryWaitsForAFrozenGateway) {
  Machine& gateway = roll_back_behind_a_frozen_gateway();
  const Time last_reply = cluster.last_reply;
  world.run_for(kRetireSilentAfter);
  EXPECT_EQ(record().term, 2);
  gateway.resume();
  world.run_for(2s);
  EXPECT_EQ(cluster.last_reply, last_reply);
  EXPECT_NE(record().halted.find("rolled back"), std::string::npos);
}

TEST_P(Failover, AGatewayThatComesTooLateStillHaltsARollbackUntilTheOperatorInsists) {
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

TEST_P(Failover, InputThatCrashesTheGuestCostsOnlyItsConnection) {
  Gateway* gateway = cluster.gateway_on(cluster.gateway_machines.front());
  while (cluster.guest_crashes == 0) {
    gateway->handle([&] { gateway->send_request(Request::Effect::kCrash); });
    world.run_for(100ms);
  }
  expect_protected();
  EXPECT_EQ(record().crash.poisoned.size(), 1);
  EXPECT_EQ(record().primary.host, primary->machine.name());
}

TEST_P(Failover, AnIdleWorkloadStaysProtectedAndFailsOverAsFast) {
  Cluster idle(world, {.timer_gap = 1h});
  idle.trading = false;
  ASSERT_TRUE(idle.run_until([&] { return idle.is_protected(); }, 10s));
  EXPECT_FALSE(idle.run_until([&] { return !idle.is_protected(); }, 10s));
  idle.holder(Role::kPrimary)->machine().pause();
  world.run_for(kTakeOverAfter + 20ms);
  EXPECT_EQ(idle.record().term, 2);
}

TEST_P(Failover, ARecruitThatFreezesAsItIsRecordedIsNoSpare) {
  const CopyId before = record().replica(Role::kWitness)->id;
  cluster.kill(witness->machine);
  const auto is_replaced = [&] {
    const Member* now = record().replica(Role::kWitness);
    return now != nullptr && now->id != before;
  };
  step_until(is_replaced);
  Copy* recruit = cluster.holder(Role::kWitness);
  ASSERT_NE(recruit, nullptr);
  recruit->machine().pause();
  world.run_for(400ms);
  EXPECT_FALSE(recruit->node().is_spare(Time()));
}

TEST_P(Failover, ARecruitOfAPrimaryThatIsStuckIsNoSpare) {
  ReplicaSet& replicas = cluster.holder(Role::kPrimary)->primary()->replicas();
  ASSERT_TRUE(replicas.replace(Role::kWitness, ""));
  step_until([&] { return replicas.followers().back().barrier != 0; });
  const Copy& recruit = *cluster.find(replicas.followers().back().member().id);
  cut(primary->machine, cluster.etcd.machine);
  for (Host* host : {standby, witness}) host->machine.pause();
  world.run_for(8s);
  EXPECT_TRUE(recruit.alive());
}

TEST(Simulator, ASeedReplaysExactly) {
  for (uint64_t seed = 0; seed < 50; ++seed) EXPECT_EQ(run(seed, Trace::kNone), run(seed, Trace::kNone));
}

}  // namespace
}  // namespace ccr::sim
