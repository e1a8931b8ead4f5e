// Records without notaries: disks and etcd's folders go back, while the hosts that know better boot late.
#include "protocol/record/outdone.h"
#include "tests/sim/legacy_scenario.h"

namespace ccr::sim {
namespace {

class LegacyRecord : public LegacyScenario {
 protected:
  void roll_witness_back_by_one_reply() {
    Disk& disk = *witness->disks.back();
    step_until([&] { return cluster.all_answered(); });
    disk.back_up();
    step_until([&, since = world.now()] { return cluster.last_reply > since; });
    cluster.stop_as_old_release();
    ASSERT_TRUE(disk.roll_back());
    disk.write(stored());
    while (disk.dirty()) disk.sync(world.random);
  }
  Host* either_host() { return GetParam() % 2 == 0 ? primary : standby; }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LegacyRecord, kScenarioSeeds);

TEST_P(LegacyRecord, ServesNobodyUntilItIsOpened) {
  cluster.stop_as_old_release();
  start_without({});
  expect_no_swap();
  EXPECT_THAT(cluster.holder(Role::kWitness)->node().problem(), HasSubstr("--hosts"));
  open();
  expect_every_reply();
}

TEST_P(LegacyRecord, ItWaitsEvenForAHostThatItDoesNotName) {
  cluster.stop_as_old_release();
  start_without({&cluster.hosts.at(GetParam() % cluster.hosts.size())});
  expect_to_wait();
  open();
  expect_every_reply();
}

TEST_P(LegacyRecord, WithAWipedHostOnlyForceEndsTheWait) {
  cluster.stop_as_old_release();
  either_host()->lose_notes();
  start_without({});
  expect_no_swap();
  expect_every_reply_by_force();
}

TEST_P(LegacyRecord, ALostOrRestoredEtcdNeedsNoForce) {
  cluster.stop_as_old_release();
  GetParam() % 2 == 0 ? cluster.restore_etcd(cluster.etcd.snapshot()) : cluster.etcd.lose_everything();
  open();
  expect_every_reply();
}

TEST_P(LegacyRecord, Number8ARolledBackWitnessWaitsForTheHostsThatExposeIt) {
  roll_witness_back_by_one_reply();
  start_without({either_host()});
  expect_to_wait();
  open();
  expect_refusal();
}

TEST_P(LegacyRecord, OneHostsNoteIsEnoughToExposeIt) {
  roll_witness_back_by_one_reply();
  either_host()->note = {};
  open();
  expect_refusal();
}

TEST_P(LegacyRecord, SoIsTheNewRecordOnceThoseHostsAreAwayAndEtcdHasGoneBack) {
  roll_witness_back_by_one_reply();
  const Lookup folders = cluster.etcd.state();
  open();
  step_until([&] { return cluster.holder(Role::kWitness)->node().record().has_notaries(); });
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  cluster.restore_etcd(folders);
  expect_refusal();
}

TEST_P(LegacyRecord, Number168ThePrimarysDiskHadStoppedAndAllLaterHostsAreAway) {
  const Record first = record();
  for (Host* host : {standby, witness}) cluster.power_off(host->machine);
  expect_protected();
  cluster.stop_as_old_release();
  Lookup folders = cluster.etcd.state();
  folders.record = *witness->disks.back()->contents().record;
  ASSERT_TRUE(folders.record.has_replica(first.replica(Role::kWitness)->id));
  primary->note = {};
  primary->last_record = standby->last_record = folders.record;
  GetParam() % 2 == 0 ? cluster.restore_etcd(folders) : cluster.etcd.lose_everything();
  cluster.start(cluster.etcd.machine);
  for (Host* host : {primary, standby, witness}) cluster.start(host->machine);
  restart_gateways();
  world.run_for(1s);
  expect_to_wait();
  open();
  expect_every_reply();
}

TEST_P(LegacyRecord, AGatewayThatReachesNoCopyObjectsToAnOlderOneOrAFork) {
  cluster.shape.gateway_folder = true;
  cluster.stop_as_old_release();
  const Record served = descended_from(record(), record());
  ASSERT_TRUE(must_remember(served, nullptr));
  cluster.served_record = served;
  if (GetParam() % 2 == 0) cluster.etcd.put(descended_from(record(), taken_over(record(), record().primary)));
  cluster.start(cluster.etcd.machine);
  cluster.start(cluster.gateway_machines.front());
  EXPECT_TRUE(cluster.run_until([&] { return stored().is_objection(); }, 10s));
}

TEST_P(LegacyRecord, IsReplacedAgainIfEtcdGoesBackPastTheFirstNotaries) {
  cluster.stop_as_old_release();
  const Lookup backup = GetParam() % 2 == 0 ? cluster.etcd.state() : cluster.etcd.snapshot();
  open();
  expect_every_reply();
  power_everything_off();
  cluster.restore_etcd(backup);
  start_without({});
  expect_every_reply();
}

TEST_P(LegacyRecord, ThePowerMayFailAmidItsFirstSignatures) {
  cluster.stop_as_old_release();
  open();
  step_until([&] { return stored().has_notaries(); });
  world.run_for(world.random.between(0ms, 5ms));
  restart_all();
  expect_every_reply();
}

TEST_P(LegacyRecord, NoLogStandsInForASecondWitnessThatNeverWas) {
  cluster.stop_as_old_release();
  for (Host& host : cluster.hosts) host.has_room_for_witness = false;
  open();
  expect_no_reply_for(10s);
  expect_holding("no host has room for a witness");
  EXPECT_FALSE(may_believe_doubled(record()));  // whatever a primary of 0.5.0 has said
  const Term term = record().term;
  if (GetParam() % 2 == 0 && cluster.holder(Role::kStandby) != nullptr)
    cluster.kill(cluster.holder(Role::kStandby)->machine());
  cluster.kill(cluster.holder(Role::kPrimary)->machine());
  start_all();
  expect_no_reply_for(15s);
  EXPECT_GT(record().term, term);
  mend_disks();
  expect_every_reply();
}

TEST_P(LegacyRecord, OneThatHasOvertakenTheNotarisedOneHoldsItsOutputUntilForced) {
  cluster.stop_as_old_release();
  Lookup fork = cluster.etcd.state();
  open();
  expect_every_reply();
  while (fork.record.version <= record().version) fork.record = descended_from(fork.record, fork.record);
  cluster.restore_etcd(fork);
  world.run_for(2 * kLookupInterval);
  expect_no_swap();
  EXPECT_EQ(leaders_status().state, Status::State::kHolding);
  expect_every_reply_by_force();
}

TEST_P(LegacyRecord, AWitnessOfAForkIsKeptOnceTheOtherSideHasNotaries) {
  const std::shared_ptr<Disk> disk = witness->disks.back();
  cluster.power_off(witness->machine);
  expect_protected();
  cluster.stop_as_old_release();
  witness->disks.clear();
  Record fork = taken_over(record(), {cluster.new_id(), {}, witness->machine.name()});
  fork.replicas = {disk->facts().member};
  disk->write(descended_from(record(), fork));
  while (disk->dirty()) disk->sync(world.random);
  open();
  expect_every_reply();
  cluster.reopen(*witness, disk);
  world.run_for(30s);
  EXPECT_FALSE(disk->facts().destroyed);
  expect_back_unaided();
}

}  // namespace
}  // namespace ccr::sim
