// Named failures while the witness on the primary's host is the only one in sync, and the notes that then
// stand in for the other (W3, W4, N4).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class OneDisk : public DiskScenario {
 protected:
  void SetUp() override {
    DiskScenario::SetUp();
    cluster.power_off(witness->machine);
    world.run_for(2s);
    EXPECT_TRUE(lags(witness));
    EXPECT_LT(cluster.longest_wait, 700ms);
  }
  void lose_primary_where_no_host_takes_a_witness() {
    cluster.power_off(primary->machine);
    world.run_for(1s);
    for (Host& host : cluster.hosts) host.takes_witnesses = false;
    cluster.wipe(*witness);
  }
  void roll_back_by(Duration time) {
    cluster.back_up(*primary);
    world.run_for(time);
    step_until([&, last = leader().log().last().epoch] {
      return leader().log().position(leader().released()).epoch > last;
    });
    cut_power();
    restart_gateways();
    cluster.roll_back(*primary);
    cluster.lose_stopgaps();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, OneDisk, kScenarioSeeds);

TEST_P(OneDisk, OutlivesAPowerCut) { expect_to_outlive_a_power_cut(); }

TEST_P(OneDisk, NeedsNothingOfTheLaggard) {
  cut_power();
  GetParam() % 2 == 0 ? cluster.wipe(*witness) : void(witness->disk_full = true);
  start_all();
  expect_service();
  mend_disks();
  expect_back_unaided();
}

TEST_P(OneDisk, PowerMayFailAtAnyPointOfTheRepair) {
  for (int cuts = 0; cuts < 5; ++cuts) {
    cut_power();
    start_all();
    world.run_for(world.random.between(700ms, 2s));
  }
  expect_back_unaided();
}

TEST_P(OneDisk, OutlivesACrashOfTheGuest) {
  const std::vector<Member> before = record().replicas;
  cluster.holder(Role::kPrimary)->guest()->doom();
  expect_pause_under(700ms);
  EXPECT_EQ(record().term, 2);
  for (const Member& replica : before) EXPECT_THAT(record().replicas, testing::Contains(replica));
  expect_to_outlive_a_power_cut();
}

TEST_P(OneDisk, GoesOnBesideADeposedPrimaryWithoutARestart) {
  primary->machine.pause();
  ++witness->disk_stalls;
  cluster.start(witness->machine);  // for a moment, since a standby that is alone does not take over
  step_until([&] { return record().term == 2; });
  cluster.power_off(witness->machine);
  --witness->disk_stalls;
  world.run_for(2s);
  EXPECT_EQ(record().primary.host, standby->machine.name());
  EXPECT_NE(witness_on(primary), 0);
  cluster.power_off(standby->machine);
  primary->machine.resume();
  start_all();
  expect_back_unaided();
}

TEST_P(OneDisk, GoesOnWithoutASuccessorThatHasLostEtcd) {
  cluster.power_off(primary->machine);
  world.run_for(1s);
  cut(standby->machine, cluster.etcd.machine);
  start_all();
  expect_service();
}

TEST_P(OneDisk, GoesOnWithoutAStandbyThatMissedTheLastTerm) {
  cut(standby->machine, cluster.etcd.machine);
  cluster.holder(Role::kPrimary)->guest()->doom();
  ASSERT_TRUE(cluster.run_until([&] { return record().term == 2; }, 1s));
  world.run_for(500ms);
  cluster.power_off(primary->machine);
  start_all();
  expect_service();
}

TEST_P(OneDisk, AGatewayWithoutEtcdFollowsARestore) {
  for (Machine& gateway : cluster.gateway_machines) cut(gateway, cluster.etcd.machine);
  expect_to_outlive_a_power_cut();
}

TEST_P(OneDisk, StaysInSyncUntilOtherHostsHaveAllThatItHas) {
  lose_primary_where_no_host_takes_a_witness();
  world.run_for(3s);
  EXPECT_NE(witness_on(primary), 0);
  cluster.power_off(standby->machine);
  for (Host* host : {primary, witness}) cluster.start(host->machine);
  cluster.start(standby->machine);
  expect_service();
}

TEST_P(OneDisk, ASuccessorThatFindsNoHostForAWitnessUsesItsOwnDisk) {
  lose_primary_where_no_host_takes_a_witness();
  const std::string fill = "resyncing a new witness ";
  const int fills = count_events(fill);
  cluster.start(witness->machine);
  step_until([&] { return count_events(fill) > fills; });
  EXPECT_EQ(count_events(fill + standby->machine.name()), 1);  // before any stand-in
  ASSERT_NO_FATAL_FAILURE(expect_service());
  EXPECT_NE(witness_on(standby), 0);
  EXPECT_EQ(count_events(fill + standby->machine.name()), 1);
}

TEST_P(OneDisk, AStallBetweenAnEventAndItsTickIsNotHeldAgainstIt) {
  Copy& copy = *cluster.holder(Role::kPrimary);
  const CopyId home = witness_on(primary);
  step_until([&] { return copy.facts().held.index > cluster.observer.facts(home).held.index; });
  copy.node().on_link_lost(0, Lane::kProbe, Loss::kUnknown, primary->machine.clock());
  for (Host* host : {primary, standby}) host->machine.pause();
  ++primary->disk_stalls;
  world.run_for(1s);
  for (Host* host : {primary, standby}) host->machine.resume();
  world.run_for(10ms);
  --primary->disk_stalls;
  world.run_for(300ms);  // a stand-in is soon due anyway
  EXPECT_EQ(witness_on(primary), home);
  EXPECT_EQ(count_events("resyncing"), 0);
}

TEST_P(OneDisk, GetsASecondBesideTheStandbyAfterThreeSeconds) {
  const CopyId far = record().lagging.at(0).id;
  world.run_for(1s);
  EXPECT_EQ(witness_on(standby), 0);
  world.run_for(3s);
  EXPECT_NE(witness_on(standby), 0);
  EXPECT_LT(cluster.longest_wait, 700ms);
  cluster.start(witness->machine);
  expect_protected();
  EXPECT_EQ(witness_on(witness), far);
  EXPECT_EQ(witness_on(standby), 0);
}

TEST_P(OneDisk, ThatSecondDoesNotKeepTheStandbyOffItsHost) {
  world.run_for(30s);
  const CopyId old = record().replica(Role::kStandby)->id;
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  EXPECT_TRUE(cluster.run_until(
      [&] { return !record().names(old) && cluster.holder(Role::kStandby) != nullptr; }, 5s));
}

TEST_P(OneDisk, IfItFillsOrStallsTheStandbysDiskIsNotEnough) {
  GetParam() % 2 == 0 ? void(primary->disk_full = true) : void(++primary->disk_stalls);
  expect_holding("no disk can keep replies");
  cluster.start(witness->machine);
  expect_reply_within(600ms);
  world.run_for(4s);
  EXPECT_NE(witness_on(standby), 0);
  EXPECT_EQ(witness_on(primary), 0);
  expect_to_outlive_a_power_cut();
}

TEST_P(OneDisk, APrimaryWithoutEtcdGivesWayToTheStandbysDiskOnceThatHostHasRestarted) {
  primary->log_full = witness->log_full = true;
  witness->takes_witnesses = false;
  expect_pause_under(600ms);
  ASSERT_NE(witness_on(standby), 0);
  cluster.start(witness->machine);
  cut(primary->machine, cluster.etcd.machine);
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  world.run_for(10s);
  EXPECT_GT(record().term, 1);
  witness->log_full = false;
  expect_service();
}

TEST_P(OneDisk, NeedsNoForceIfEtcdIsLost) {
  cluster.etcd.lose_everything();
  cut_power();
  start_all();
  world.run_for(1s);
  EXPECT_TRUE(recover(cluster, false));
  expect_back_unaided();
}

TEST_P(OneDisk, IsWhatAForcedRecoveryTakes) {
  const Facts& home = cluster.observer.facts(witness_on(primary));
  cluster.etcd.lose_everything();
  cut_power();
  const Index last = home.held.index;
  cluster.lose_stopgaps();
  for (Host& host : cluster.notary_hosts) cluster.wipe(host);
  start_all();
  world.run_for(1s);
  EXPECT_TRUE(recover(cluster, true));
  step_until([&] { return record().generation == 1; });
  EXPECT_TRUE(record().has_replica(home.member.id));
  EXPECT_GE(home.held.index, last);
  expect_protected();
}

TEST_P(OneDisk, ASuccessorThatNoGatewayReachesGivesWay) {
  for (Machine& gateway : cluster.gateway_machines) cut(gateway, standby->machine);
  cluster.power_off(primary->machine);
  start_all();
  expect_service();
}

TEST_P(OneDisk, ASuccessorWhoseGatewaysAreDownStays) {
  for (Machine& gateway : cluster.gateway_machines) gateway.pause();
  cluster.power_off(primary->machine);
  start_all();
  world.run_for(7s);
  EXPECT_EQ(record().term, 2);
  EXPECT_EQ(record().witnesses().size(), 2);
}

TEST_P(OneDisk, IsRefusedIfItWentBackByOneEpoch) {
  roll_back_by(GetParam() % 2 == 0 ? 0ms : 1000ms);
  start_all();
  expect_no_reply_for(8s);
  EXPECT_THAT(record().halted, HasSubstr("a notary has seen replies"));
  EXPECT_FALSE(recover(cluster, false));
  EXPECT_TRUE(recover(cluster, true));
  expect_protected();
}

TEST_P(OneDisk, SoItIsAfterEtcdIsLost) {
  roll_back_by(0ms);
  cluster.etcd.lose_everything();
  start_all();
  world.run_for(1s);
  recover(cluster, false);
  expect_no_reply_for(8s);
  EXPECT_TRUE(recover(cluster, true));
  expect_protected();
}

TEST_P(OneDisk, RepliesWaitForAQuorumsNote) {
  for (Host& host : cluster.notary_hosts) ++host.disk_stalls;
  expect_no_reply_for(400ms);
  EXPECT_EQ(status().state, Status::State::kHolding);
  EXPECT_THAT(status().reason, HasSubstr(cluster.notary_hosts.front().machine.name()));
  --cluster.notary_hosts.front().disk_stalls;
  expect_pause_under(700ms);
  EXPECT_EQ(record().term, 1);
}

TEST_P(OneDisk, APrimaryThatReachesNoQuorumGivesWay) {
  for (Host& host : cluster.notary_hosts) cut(host.machine, primary->machine);
  expect_pause_under(2s);
  EXPECT_EQ(record().primary.host, standby->machine.name());
}

// The notaries have hosts of their own, and as many are spare.
class Noting : public DiskScenario {
 protected:
  Noting() : DiskScenario({.hosts = 3, .notaries = 13, .request_gap = 10ms}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    seat_notaries_apart();
  }
  void stall_disks(const std::vector<Notary>& notaries) {
    for (const Notary& notary : notaries) ++cluster.host_named(notary.host).disk_stalls;
  }
  // etcd takes the next swap, and the primary does not learn of it.
  void leave_unsettled() {
    step_until([&] { return cluster.etcd.state().record.version > record().version; });
    cluster.etcd.machine.cut_off.insert(&primary->machine);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Noting, kScenarioSeeds);

TEST_P(Noting, WithTwoDisksNotesFollowSoonAndNoReplyWaits) {
  const Index released = leader().log().last_epoch_end(leader().released());
  world.run_for(200ms);
  for (const Notary& notary : record().notaries)
    EXPECT_GE(cluster.host_named(notary.host).notary.disk.entry.note.index, released);
  stall_disks(record().notaries);
  expect_pause_under(50ms);
}

TEST_P(Noting, NotesOverlapTheirRoundTrips) {
  cluster.kill(witness->machine);
  for (Host& host : cluster.notary_hosts) host.machine.distance = 10ms;
  world.run_for(1s);
  std::set<Index> notes;
  const NotaryEntry& entry = cluster.host_named(record().notaries.front().host).notary.entry;
  for (const Time end = world.now() + 1s; world.now() < end; world.run_for(100us))
    notes.insert(entry.note.index);
  EXPECT_GT(notes.size(), 1s / 20ms);
  EXPECT_LE(notes.size(), 2 * (1s / 20ms) + 2);
}

TEST_P(Noting, AnUnsettledSwapThatLeavesOneDiskNeedsNotesAlready) {
  cluster.etcd.swap_delay = 1s;
  witness->machine.pause();
  leave_unsettled();
  witness->machine.resume();
  expect_service();
  stall_disks(record().notaries);
  expect_no_reply_for(400ms);
}

TEST_P(Noting, AnUnsettledSwapStillNeedsTheWitnessThatItLeavesOut) {
  cluster.etcd.swap_delay = 1s;
  ++witness->disk_stalls;
  leave_unsettled();
  expect_no_reply_for(400ms);
}

TEST_P(Noting, AndTheStandby) {
  cluster.etcd.swap_delay = 1s;
  standby->machine.pause();
  leave_unsettled();
  expect_no_reply_for(400ms);
}

TEST_P(Noting, AnUnsettledSwapOfNotariesNeedsAQuorumOfBothLists) {
  cluster.kill(witness->machine);
  world.run_for(1s);
  const std::vector<Notary> before = record().notaries;
  for (Host& host : cluster.notary_hosts) cluster.notaries.health(*primary, host.as_notary());
  world.run_for(20ms);
  cluster.etcd.swap_delay = 1s;
  for (const Notary& notary : before) cluster.host_named(notary.host).is_drained = true;
  leave_unsettled();
  expect_service();
  stall_disks(GetParam() % 2 == 0 ? before : cluster.etcd.state().record.notaries);
  expect_no_reply_for(400ms);
}

}  // namespace
}  // namespace ccr::sim
