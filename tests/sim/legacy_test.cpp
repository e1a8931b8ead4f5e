// Records without notaries: disks and etcd's folders go back, while the hosts that know better boot late.
#include "tests/sim/legacy_scenario.h"

namespace ccr::sim {
namespace {

class LegacyRecord : public LegacyScenario {
 protected:
  void roll_witness_back_unseen() {
    Disk& disk = *witness->disks.back();
    cluster.etcd.machine.powered = false;
    disk.back_up();
    world.run_for(1s);
    power_everything_off();
    ASSERT_TRUE(disk.roll_back());
  }
  Host* either_host() { return GetParam() % 2 == 0 ? primary : standby; }
  void expect_objection() {
    ASSERT_TRUE(cluster.run_until([&] { return stored().is_objection(); }, 10s));
  }
  // Plain `ccr recover` has no proof that every host is back. The observer checks nothing after force.
  void expect_every_reply_by_force() {
    start_without({});
    world.run_for(1s);
    EXPECT_FALSE(recover(cluster, false));
    ASSERT_TRUE(recover(cluster, true));
    expect_service();
    EXPECT_TRUE(cluster.observer.holds_released(cluster.holder(Role::kPrimary)->facts()));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LegacyRecord, kScenarioSeeds);

TEST_P(LegacyRecord, AnOrdinaryFailoverAsksNoHost) {
  cluster.power_off(primary->machine);
  expect_back_unaided();
  EXPECT_LT(cluster.longest_wait, 1s);
}

TEST_P(LegacyRecord, NorDoesARestoreFromAWitnessThatRanOn) {
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  expect_back_unaided();
}

TEST_P(LegacyRecord, AfterAPowerCutItWaitsForAllItsHosts) {
  power_everything_off();
  start_without({either_host()});
  expect_no_swap();
  EXPECT_EQ(cluster.holder(Role::kWitness)->node().awaited(), std::vector{either_host()->machine.name()});
  start_without({});
  expect_service();
  expect_upgrade();
}

TEST_P(LegacyRecord, AGatewayThatHasLivedDoesNotEndTheWait) {
  for (Host* host : {primary, standby, witness}) cluster.power_off(host->machine);
  cluster.start(witness->machine);
  expect_no_swap();
  start_without({});
  expect_back_unaided();
}

TEST_P(LegacyRecord, WithAWipedHostOnlyForceEndsTheWait) {
  power_everything_off();
  either_host()->lose_notes();
  start_without({});
  expect_no_swap();
  EXPECT_FALSE(recover(cluster, false));
  ASSERT_TRUE(recover(cluster, true));
  expect_service();
}

TEST_P(LegacyRecord, ARolledBackWitnessWaitsForTheHostsThatExposeIt) {
  roll_witness_back_unseen();
  start_without({either_host()});
  expect_no_swap();
  start_without({});
  expect_refusal();
}

TEST_P(LegacyRecord, OneHostsNoteIsEnoughToExposeIt) {
  roll_witness_back_unseen();
  either_host()->note = {};
  start_without({});
  expect_refusal();
}

TEST_P(LegacyRecord, AHostsDiskShowsThatEtcdsFoldersWereRolledBack) {
  const Lookup folders = cluster.etcd.state();
  cluster.power_off(witness->machine);
  expect_protected();
  const Host& current = cluster.holder(Role::kWitness)->host();
  power_everything_off();
  cluster.restore_etcd(folders);
  start_without({&current, primary, standby});
  expect_no_swap();
  cluster.start(either_host()->machine);
  expect_objection();
  expect_every_reply_by_force();
}

TEST_P(LegacyRecord, TwoHostsWaitForTheThirdThatWentOnAlone) {
  const Lookup folders = cluster.etcd.state();
  for (Host* host : {primary, witness}) cluster.power_off(host->machine);
  expect_protected();
  power_everything_off();
  cluster.restore_etcd(folders);
  for (Host* host : {primary, witness}) cluster.start(host->machine);
  expect_no_swap();
  cluster.start(standby->machine);
  expect_objection();
  expect_every_reply_by_force();
}

TEST_P(LegacyRecord, AGatewayThatReachesNoCopyObjectsToAnOlderOneOrAFork) {
  Lookup folders = cluster.etcd.state();
  cluster.power_off(primary->machine);
  expect_protected();
  while (GetParam() % 2 == 0 && folders.record.version < record().version)
    folders.record = descended_from(folders.record, taken_over(folders.record, folders.record.primary));
  for (Host& host : cluster.hosts) cluster.power_off(host.machine);
  cluster.restore_etcd(folders);
  expect_objection();
}

TEST_P(LegacyRecord, AStandbyThatWasOutOfTouchWaitsToo) {
  const Lookup folders = cluster.etcd.state();
  for (Machine& gateway : cluster.gateway_machines) cut(gateway, standby->machine);  // or they may tell it
  standby->machine.pause();
  world.run_for(2s);
  expect_protected();
  for (Machine* machine : cluster.machines()) {
    if (machine != &standby->machine) cluster.kill(*machine);
  }
  cluster.restore_etcd(folders);
  standby->machine.resume();
  expect_no_swap();
  for (Machine* machine : cluster.machines()) machine->cut_off.clear();
  cluster.start(primary->machine);
  expect_objection();
  expect_every_reply_by_force();
}

TEST_P(LegacyRecord, AfterASnapshotIsRestoredItWaitsForTheOperator) {
  power_everything_off();
  cluster.restore_etcd(cluster.etcd.snapshot());
  start_without({});
  expect_no_swap();
  expect_every_reply_by_force();
}

TEST_P(LegacyRecord, GetsNotariesAndPausesOnlyForTheFillOfASecondWitness) {
  expect_upgrade();
  EXPECT_EQ(record().term, 1);
  EXPECT_LT(cluster.longest_wait, 100ms + cluster.shape.transfer_time);
}

TEST_P(LegacyRecord, GetsNoNotariesIfAHostKnowsALaterOne) {
  standby->last_record = descended_from(record(), record());
  cluster.is_upgraded = true;
  expect_objection();
  EXPECT_FALSE(record().has_notaries());
}

TEST_P(LegacyRecord, GetsNoNotariesUntilEachOfItsHostsCanBeOne) {
  standby->disk_full = true;
  cluster.is_upgraded = true;
  world.run_for(10s);
  EXPECT_FALSE(stored().has_notaries());
  standby->disk_full = false;
  expect_upgrade();
}

TEST_P(LegacyRecord, IsReplacedAgainIfEtcdGoesBackPastTheFirstNotaries) {
  const Lookup backup = GetParam() % 2 == 0 ? cluster.etcd.state() : cluster.etcd.snapshot();
  cluster.power_off(witness->machine);
  expect_protected();
  expect_upgrade();
  power_everything_off();
  cluster.restore_etcd(backup);
  cluster.start(witness->machine);
  expect_no_swap();
  cluster.start(standby->machine);
  EXPECT_TRUE(cluster.run_until([&] { return stored().has_notaries(); }, 10s));
  start_without({});
  expect_service();
}

TEST_P(LegacyRecord, ThePowerMayFailAmidItsFirstSignatures) {
  cluster.is_upgraded = true;
  step_until([&] { return stored().has_notaries(); });
  world.run_for(world.random.between(0ms, 5ms));
  restart_all();
  expect_service();
  expect_upgrade();
}

TEST_P(LegacyRecord, OneThatHasOvertakenTheNotarisedOneHaltsBothUntilForced) {
  Lookup fork = cluster.etcd.state();
  expect_upgrade();
  while (fork.record.version <= record().version) fork.record = descended_from(fork.record, fork.record);
  cluster.restore_etcd(fork);
  expect_objection();
  world.run_for(kLookupInterval);
  expect_no_swap();
  EXPECT_EQ(status().state, Status::State::kHolding);
  EXPECT_FALSE(recover(cluster, false));
  ASSERT_TRUE(recover(cluster, true));
  expect_service();
}

TEST_P(LegacyRecord, AWitnessOfAForkIsKeptOnceTheOtherSideHasNotaries) {
  const std::shared_ptr<Disk> disk = witness->disks.back();
  cluster.power_off(witness->machine);
  disk->write(
      descended_from(record(), taken_over(record(), {cluster.new_id(), {}, witness->machine.name()})));
  while (disk->dirty()) disk->sync(world.random);
  expect_protected();
  expect_upgrade();
  cluster.start(witness->machine);
  world.run_for(30s);
  EXPECT_FALSE(disk->facts().destroyed);
  expect_back_unaided();
}

// The cut takes the notes for which no reply waited, since real hosts save those late.
TEST_P(LegacyRecord, Number8ItsWitnessGoesBackByOneReply) {
  Disk& disk = *witness->disks.back();
  cluster.etcd.machine.powered = false;
  step_until([&] { return cluster.all_answered(); });
  const Released earlier = standby->note;
  disk.back_up();
  step_until([&, since = world.now()] { return cluster.last_reply > since; });
  power_everything_off();
  ASSERT_TRUE(disk.roll_back());
  standby->note = earlier;
  primary->note = primary->awaited_note;
  start_without({});
  expect_refusal();
}

TEST_P(LegacyRecord, RepliesWaitOnceForAPrimarysDiskThatHasStopped) {
  ++primary->disk_stalls;
  world.run_for(1s);
  EXPECT_LT(std::exchange(cluster.longest_wait, {}), 350ms);
  world.run_for(2s);
  expect_service();
  EXPECT_LT(cluster.longest_wait, 50ms);
}

TEST_P(LegacyRecord, APrimaryWhoseNotesAlwaysTrailIsNotStuck) {
  cluster.shape.request_gap = 1ms;
  cluster.shape.timer_gap = 5ms;
  primary->progress_note_delay = 100ms;
  const Term term = record().term;
  const auto gives_up = [&] {
    return record().term != term ||
           cluster.holder(Role::kPrimary)->primary()->status(primary->machine.clock()).state ==
               Status::State::kHolding;
  };
  EXPECT_FALSE(cluster.run_until(gives_up, 3s, 10ms));
}

TEST_P(LegacyRecord, Number168ThePrimarysDiskHadStoppedAndAllLaterHostsAreAway) {
  const std::pair on_disk(primary->last_record, primary->note);
  primary->disk_full = true;
  for (Host* host : {standby, witness}) cluster.power_off(host->machine);
  expect_protected();
  power_everything_off();
  std::tie(primary->last_record, primary->note) = on_disk;
  primary->disk_full = false;
  cluster.etcd.lose_everything();
  for (Host* host : {primary, standby, witness}) cluster.start(host->machine);
  world.run_for(1s);
  ASSERT_FALSE(cluster.observer.holds_released(witness->disks.back()->facts()));
  EXPECT_FALSE(recover(cluster, false));
  expect_every_reply_by_force();
}

TEST_P(LegacyRecord, Number168AGatewaysFolderShowsThatEtcdsWereRolledBack) {
  cluster.shape.gateway_folder = true;
  const Lookup folders = cluster.etcd.state();
  const std::pair on_disk(primary->last_record, primary->note);
  primary->disk_full = true;
  for (Host* host : {standby, witness}) cluster.power_off(host->machine);
  expect_protected();
  power_everything_off();
  std::tie(primary->last_record, primary->note) = on_disk;
  primary->disk_full = false;
  cluster.restore_etcd(folders);
  const Time last_reply = cluster.last_reply;
  for (Host* host : {primary, standby, witness}) cluster.start(host->machine);
  cluster.start(cluster.gateway_machines.front());
  expect_objection();
  EXPECT_EQ(cluster.last_reply, last_reply);
  expect_every_reply_by_force();
}

TEST_P(LegacyRecord, CopiesThatStillRunNeedNoForceIfEtcdIsLost) {
  cluster.etcd.lose_everything();
  world.run_for(2 * kLookupInterval);
  ASSERT_TRUE(recover(cluster, false));
  expect_back_unaided();
}

}  // namespace
}  // namespace ccr::sim
