// No reply is lost if etcd is lost or goes back, one disk is wiped, stopped or rolled back, and any hosts
// stay away. Silence is not enough: each scenario brings the hosts back, and must then serve every reply's
// state.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class Promise : public Scenario {
 protected:
  using Scenario::Scenario;

  void cut_all_power() {
    for (Machine* machine : cluster.machines()) cluster.power_off(*machine);
    world.run_for(100ms);
  }
  void start_all_but(const std::vector<Host*>& late) {
    for (Machine* machine : cluster.machines()) {
      if (std::ranges::none_of(late, [&](const Host* host) { return &host->machine == machine; }))
        cluster.start(*machine);
    }
  }
  std::vector<Host*> all_but(const std::vector<Host*>& some) {
    std::vector<Host*> rest = cluster.all_hosts();
    std::erase_if(rest, [&](Host* host) { return std::ranges::count(some, host) > 0; });
    return rest;
  }
  // By one reply, which no periodic note has caught yet.
  void cut_all_power_and_roll_back(Host& host) {
    step_until([&] { return cluster.all_answered(); });
    cluster.back_up(host);
    step_until([&, since = world.now()] { return cluster.last_reply > since; });
    cut_all_power();
    cluster.roll_back(host);
  }
  void leave_one_witness() {
    for (Host& host : cluster.hosts) host.log_full = &host != witness;
    ASSERT_TRUE(cluster.run_until([&] { return record().witnesses().size() == 1; }, 5s));
    expect_service();
  }
  // The laggard is left with far more than the witness that was in sync.
  void cut_all_power_and_roll_back_behind_a_laggard() {
    cluster.back_up(*primary);
    world.run_for(1s);
    witness->machine.pause();
    step_until([&] { return !record().lagging.empty(); });
    expect_service();
    cut_all_power();
    cluster.roll_back(*primary);
    cluster.lose_stopgaps();
    start_all_but({});
  }
  void expect_silence() {
    const Time last_reply = cluster.last_reply;
    const Term term = record().term;
    world.run_for(20s);
    EXPECT_EQ(cluster.last_reply, last_reply);
    EXPECT_EQ(record().term, term);
  }
  void expect_every_reply() {
    expect_service();
    expect_protected();
    EXPECT_EQ(record().generation, 0);
    EXPECT_TRUE(cluster.observer.holds_released(cluster.observer.facts(record().primary.id)));
  }
  bool is_awaited(const Host& host) {
    return std::ranges::any_of(record().members(), [&](const Member& member) {
      Copy* copy = cluster.find(member.id);
      return copy != nullptr && std::ranges::count(copy->node().awaited(), host.machine.name()) > 0;
    });
  }
  bool is_notary(const Host& host) const {
    return std::ranges::count(record().notaries, host.machine.name(), &Notary::host) > 0;
  }
  Host* either_witness() const { return GetParam() % 2 == 0 ? primary : witness; }
  Host* other_witness() const { return GetParam() % 2 == 0 ? witness : primary; }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Promise, kScenarioSeeds);

TEST_P(Promise, Number8AGatewayThatWasOutOfTouchVouchesForNoRolledBackDisk) {
  cluster.etcd.machine.powered = false;
  Machine& stale = cluster.gateway_machines.front();
  stale.pause();
  cut(stale, primary->machine);
  world.run_for(100ms);
  cluster.back_up(*witness);
  world.run_for(1s);
  for (Host* host : {primary, standby, witness}) cluster.power_off(host->machine);
  cluster.power_off(cluster.gateway_machines.back());
  world.run_for(100ms);
  cluster.roll_back(*witness);
  cluster.etcd.machine.powered = true;
  cluster.start(witness->machine);
  stale.resume();
  expect_silence();
  cluster.start(standby->machine);  // which makes a quorum
  expect_silence();
  EXPECT_TRUE(is_awaited(*primary));
  for (Machine* machine : {&stale, &primary->machine}) machine->cut_off.clear();
  start_all_but({});
  expect_every_reply();
}

TEST_P(Promise, Number10EtcdsFoldersAreRolledBackWhileAllWhoKnowAreAway) {
  const Lookup folders = cluster.etcd.state();
  for (Host* host : {primary, witness}) cluster.power_off(host->machine);
  expect_service();
  world.run_for(2s);
  cut_all_power();
  cluster.restore_etcd(folders);
  start_all_but(all_but({primary, witness}));
  expect_silence();
  start_all_but({});
  expect_every_reply();
}

TEST_P(Promise, WitnessesFindTheRecordOfATermThatTheyHadAcceptedUnread) {
  const Lookup folders = cluster.etcd.state();
  for (Host* host : {primary, witness}) cut(host->machine, cluster.etcd.machine);
  Copy& copy = *cluster.holder(Role::kPrimary);
  copy.handle([&] { EXPECT_TRUE(copy.primary()->switch_over(copy.machine().clock())); });
  step_until([&] { return record().term > 1; });
  expect_service();
  cut_all_power();
  cluster.restore_etcd(folders);
  for (Machine* machine : cluster.machines()) machine->cut_off.clear();
  start_all_but({});
  expect_every_reply();
}

TEST_P(Promise, RepliesWaitForTheRecruitOfASwapThatEtcdHasForgotten) {
  const Lookup folders = cluster.etcd.state();
  for (Host* host : all_but({primary, witness})) ++host->disk_stalls;
  ASSERT_TRUE(cluster.holder(Role::kPrimary)->primary()->replicas().replace(Role::kStandby, ""));
  step_until([&] { return cluster.etcd.state().record != folders.record; });
  Machine& recruit = cluster.host_named(cluster.etcd.state().record.replica(Role::kStandby)->host).machine;
  world.run_for(10ms);
  recruit.pause();
  cluster.restore_etcd(folders);
  world.run_for(20ms);
  expect_silence();
  for (Host* host : all_but({primary, witness})) --host->disk_stalls;
  world.run_for(100ms);
  recruit.resume();
  expect_every_reply();
}

TEST_P(Promise, ARollbackOfOneReplyIsOutvotedByTheOtherWitness) {
  cut_all_power_and_roll_back(*either_witness());
  start_all_but({other_witness()});
  expect_silence();
  EXPECT_TRUE(is_awaited(*other_witness()));
  EXPECT_FALSE(recover(cluster, false));
  expect_silence();
  start_all_but({});
  expect_every_reply();
}

TEST_P(Promise, APowerCutMayCostEitherWitnessItsDisk) {
  cut_all_power();
  cluster.wipe(*either_witness());
  start_all_but({});
  expect_every_reply();
}

TEST_P(Promise, APowerCutMayCostAnyOtherHost) {
  cut_all_power();
  start_all_but({all_but({primary, witness}).at(GetParam() % 3)});
  expect_every_reply();
}

TEST_P(Promise, AWitnessThatHasNotRestartedSufficesAlone) {
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  expect_service();
  world.run_for(kShrinkNotariesAfter);
  expect_every_reply();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Promise, AQuorumsNoteShowsThatALoneWitnessHasGoneBack) {
  leave_one_witness();
  cut_all_power_and_roll_back(*witness);
  const Time last_reply = cluster.last_reply;
  for (Host& host : cluster.hosts) host.log_full = false;
  start_all_but({});
  world.run_for(20s);
  EXPECT_EQ(cluster.last_reply, last_reply);
  EXPECT_NE(record().halted.find("rolled back"), std::string::npos);
  EXPECT_TRUE(recover(cluster, true));
  expect_service();
}

// Its replicas are not fenced yet, and its successor has all the notes that it will ever get.
TEST_P(Promise, ATakeoverThatEtcdHasForgottenStopsTheRepliesOfALoneWitness) {
  leave_one_witness();
  const Lookup backup = cluster.etcd.state();
  const Record takeover = descended_from(record(), taken_over(record(), {}));
  for (const Notary& notary : takeover.notaries)
    cluster.notaries.sign(cluster.command, notary, {takeover}, nullptr);
  cluster.etcd.machine.powered = false;
  world.run_for(50ms);
  ASSERT_EQ(record(), takeover);
  expect_silence();
  for (Host& host : cluster.hosts) host.log_full = false;
  cluster.restore_etcd(backup);
  expect_every_reply();
}

TEST_P(Promise, ForceTakesALaggardThatHasMoreThanARefusedRestore) {
  cut_all_power_and_roll_back_behind_a_laggard();
  step_until([&] { return !record().halted.empty(); });
  world.run_for(100ms);
  EXPECT_TRUE(recover(cluster, true));
  step_until([&] { return record().generation == 1; });
  EXPECT_EQ(record().replicas.at(0).host, witness->machine.name());
  expect_service();
}

TEST_P(Promise, ARefusedRestoreIsNoSourceThoughEtcdNeverHeardOfTheRefusal) {
  cut_all_power_and_roll_back_behind_a_laggard();
  step_until([&] { return record().term > 1; });
  cluster.etcd.lose_everything();
  world.run_for(2s);
  EXPECT_FALSE(recover(cluster, false));
  expect_silence();
  EXPECT_TRUE(recover(cluster, true));
  expect_service();
}

TEST_P(Promise, AWitnessThatGoesBackBetweenItsAnswerAndItsReadingIsNotBelieved) {
  const Facts& source = cluster.holder(Role::kWitness)->facts();
  const Checkpoint older = witness->disks.back()->contents().base.checkpoint;
  expect_service();
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  step_until([&] { return source.fenced_at > 1; });
  world.run_for(200us);
  witness->machine.pause();
  world.run_for(300us);
  Copy& restore = *cluster.holder(Role::kPrimary);
  restore.handle([&] {
    restore.node().on_fetched(Holding{Log(older.position), older.streams, older.position.index},
                              restore.machine().clock());
  });
  EXPECT_NE(restore.node().discarded(), "");
  witness->machine.resume();
  start_all_but({});
  expect_every_reply();
}

TEST_P(Promise, ALaggingWitnessVouchesForNothing) {
  const CopyId laggard = record().replica(Role::kWitness)->id;
  witness->machine.pause();
  step_until([&] { return record().has_laggard(laggard); });
  step_until([&, since = world.now() + 100ms] { return cluster.last_reply > since; });
  for (Host* host : all_but({witness})) cluster.power_off(host->machine);
  witness->machine.resume();
  start_all_but({primary});
  expect_silence();
  start_all_but({});
  expect_every_reply();
}

TEST_P(Promise, ALaggingStandbyTakesOverWithNoLessThanEveryReply) {
  const Lookup backup = cluster.etcd.state();
  const CopyId laggard = record().replica(Role::kStandby)->id;
  cut(primary->machine, standby->machine);
  standby->machine.pause();
  step_until([&] { return record().has_laggard(laggard); });
  step_until([&, since = world.now() + 100ms] { return cluster.last_reply > since; });
  cluster.power_off(primary->machine);
  cluster.restore_etcd(backup);  // by which it is still in sync
  standby->machine.resume();
  expect_every_reply();
}

TEST_P(Promise, ANotaryThatHasForgottenASwapMakesNoMajorityForItsRival) {
  const Lookup backup = cluster.etcd.state();
  const std::vector<Host*> idle = all_but({primary, standby, witness});
  cluster.back_up(*idle[0]);
  for (Host* inside : {standby, idle[1]}) {
    for (Machine* machine : cluster.machines()) {
      if (machine != &standby->machine && machine != &idle[1]->machine) cut(inside->machine, *machine);
    }
  }
  world.run_for(1s);
  expect_service();
  for (Host* host : {primary, witness, idle[0]}) cluster.power_off(host->machine);
  for (Machine& gateway : cluster.gateway_machines) cluster.power_off(gateway);
  world.run_for(3s);
  cluster.roll_back(*idle[0]);
  cluster.restore_etcd(backup);
  for (Machine* machine : cluster.machines()) machine->cut_off.clear();
  start_all_but({primary, witness});
  expect_silence();
  start_all_but({});
  expect_every_reply();
}

TEST_P(Promise, TheListShrinksWithNoHostToSpareAndGrowsAgain) {
  for (Host* host : all_but({primary, standby, witness})) cluster.power_off(host->machine);
  world.run_for(2s);
  EXPECT_NE(status().reason.find("notaries"), std::string::npos);
  world.run_for(kShrinkNotariesAfter);
  EXPECT_EQ(record().notaries.size(), 3);
  EXPECT_TRUE(cluster.is_protected());
  EXPECT_LT(cluster.longest_wait, 50ms);
  cluster.power_off(primary->machine);
  expect_service();
  world.run_for(2 * kShrinkNotariesAfter);
  EXPECT_EQ(record().notaries.size(), 3);
  start_all_but({});
  expect_every_reply();
  EXPECT_EQ(record().notaries.size(), 5);
}

TEST_P(Promise, ProtectionEndsIfThePrimaryOrTheStandbyCouldNotSwapWithoutTheOther) {
  Host* short_one = GetParam() % 2 == 0 ? primary : standby;
  for (Host* host : all_but({primary, standby, witness})) cut(host->machine, short_one->machine);
  world.run_for(2s);
  EXPECT_EQ(status().state, Status::State::kUnprotected);
  EXPECT_NE(status().reason.find("reaches too few notaries"), std::string::npos);
  for (Machine* machine : cluster.machines()) machine->cut_off.clear();
  expect_back_unaided();
}

TEST_P(Promise, ANotaryThatHasRestartedCountsInFullAgain) {
  for (Host* host : all_but({primary, standby, witness})) cluster.power_off(host->machine);
  start_all_but({});
  world.run_for(1s);
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  expect_service();
}

class PromiseWithSpares : public Promise {
 protected:
  PromiseWithSpares() : Promise({.hosts = 8}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, PromiseWithSpares, kScenarioSeeds);

TEST_P(PromiseWithSpares, Number168ARecoveryTrustsNoRecordOnADiskThatHadStopped) {
  ++primary->disk_stalls;
  step_until([&] { return !is_notary(*primary); });
  for (Host* host : {standby, witness}) cluster.power_off(host->machine);
  expect_service();
  expect_protected();
  cut_all_power();
  cluster.etcd.lose_everything();
  --primary->disk_stalls;
  start_all_but(all_but({primary, standby, witness}));
  world.run_for(1s);
  EXPECT_FALSE(recover(cluster, false));
  expect_silence();
  start_all_but({});
  world.run_for(1s);
  recover(cluster, false);
  expect_every_reply();
}

TEST_P(PromiseWithSpares, Number237AWitnessThatARecoveryMissedIsAwaitedAndKept) {
  cluster.power_off(witness->machine);
  expect_protected();
  const Facts& late = cluster.holder(Role::kWitness)->facts();
  cut_all_power();
  cluster.etcd.lose_everything();
  cluster.wipe(*primary);
  start_all_but({&cluster.host_named(late.member.host)});
  for (int tries = 0; tries < 2; ++tries) {
    world.run_for(1s);
    EXPECT_FALSE(recover(cluster, false));
    expect_silence();
  }
  start_all_but({});
  world.run_for(2 * kDiscardAfter);
  recover(cluster, false);
  expect_every_reply();
}

TEST_P(PromiseWithSpares, NotariesThatFailInTurnAreReplaced) {
  for (int losses = 0; losses < 3; ++losses) {
    cluster.power_off(cluster.host_named(record().notaries.at(1 + losses).host).machine);
    world.run_for(1s);
  }
  expect_protected();
  EXPECT_EQ(record().notaries.size(), 5);
  cluster.power_off(primary->machine);
  expect_every_reply();
}

TEST_P(PromiseWithSpares, TheFloorStandsInForTheNotesOfNotariesThatLeave) {
  leave_one_witness();
  const Record before = record();
  for (size_t seat = 0; seat < 3; ++seat) cluster.host_named(before.notaries[seat].host).is_drained = true;
  step_until([&] { return record().notaries != before.notaries; });
  EXPECT_GT(record().floor, before.floor);
  for (Host& host : cluster.hosts) host.log_full = false;
  world.run_for(30s);
  expect_every_reply();
}

TEST_P(PromiseWithSpares, AWitnessThatNeverLearntOfItsRecordIsKeptUntilAQuorumSpeaks) {
  const Lookup backup = cluster.etcd.state();
  const std::vector<Host*> idle = all_but({standby, witness});
  Host* host = *std::ranges::find_if(idle, [&](const Host* one) { return !is_notary(*one); });
  ReplicaSet& replicas = cluster.holder(Role::kPrimary)->primary()->replicas();
  ASSERT_TRUE(replicas.replace(Role::kWitness, host->machine.name()));
  step_until([&] { return !host->disks.empty(); });
  Copy& recruit = *cluster.find(host->disks.back()->facts().member.id);
  step_until([&] { return recruit.node().record() == backup.record; });
  cut(host->machine, cluster.etcd.machine);
  step_until([&] { return record().has_replica(recruit.id()); });
  expect_service();
  for (Host* other : all_but({host})) cluster.power_off(other->machine);
  cluster.wipe(*primary);
  cluster.restore_etcd(backup);
  for (Machine* machine : cluster.machines()) machine->cut_off.clear();
  world.run_for(100ms);
  expect_silence();
  EXPECT_TRUE(recruit.alive());
  start_all_but({});
  expect_every_reply();
}

}  // namespace
}  // namespace ccr::sim
