// Bridges that a primary of 0.4.0 has left on its disk, and the home witness, which has their job now.
#include "tests/sim/legacy_scenario.h"

namespace ccr::sim {
namespace {

class StoredBridge : public LegacyScenario {
 protected:
  // Moves the witness's last entries into a recorded bridge. Only the standby's host runs on.
  void leave_bridge(Duration length = 1s) {
    Disk& lapsed = *witness->disks.back();
    const Position base = lapsed.facts().held;
    lapsed.back_up();
    std::map<Index, Entry> entries;
    for (const Time end = world.now() + length; world.now() < end;) {
      world.run_for(50us);  // no merge is so quick
      for (const Entry& entry : lapsed.contents().log) {
        if (entry.position.index > base.index) entries.try_emplace(entry.position.index, entry);
      }
    }
    const Index released = cluster.holder(Role::kPrimary)->primary()->released();
    for (Host& host : cluster.hosts) {
      if (&host != standby) cluster.power_off(host.machine);
    }
    lapsed.roll_back();
    lapsed.facts().rolled_back = false;

    const Member member{cluster.new_id(), Role::kWitness, primary->machine.name(), {}};
    Facts& facts = cluster.observer.facts(member.id) = {.member = member, .bridge_base = base, .whole = true};
    Record next = descended_from(record(), record());
    next.bridge = {member, *record().replica(Role::kWitness)};
    std::erase(next.replicas, next.bridge->witness);
    log = primary->disks.emplace_back(std::make_shared<Disk>(facts));
    log->seed({{base}});
    store(next);
    for (const auto& [index, entry] : entries) {
      store(entry);
      store(Disk::ReleaseMark{std::min(index, released)});
      if (index == base.index + 1) log->back_up();
    }
    primary->last_record = next;
    cluster.etcd.put(next);
  }
  void store(Disk::Write write) {
    log->write(std::move(write));
    while (log->dirty()) log->sync(world.random);
  }
  void let_standby_inherit_it_where_no_host_takes_a_witness() {
    leave_bridge();
    world.run_for(1s);
    for (Host& host : cluster.hosts) host.takes_witnesses = false;
    cluster.start(witness->machine);
  }

  std::shared_ptr<Disk> log;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StoredBridge, kScenarioSeeds);

TEST_P(StoredBridge, IsHandedBackAndThenGoes) {
  leave_bridge();
  cluster.is_upgraded = true;
  restart_all();
  expect_back_unaided();
  expect_upgrade();
  EXPECT_TRUE(cluster.run_until([&] { return log->facts().destroyed; }, 10s));
}

TEST_P(StoredBridge, IsInheritedByAStandbyThatRanOn) {
  leave_bridge();
  cluster.is_upgraded = true;
  start_without({primary, witness});
  expect_back_unaided();
  expect_upgrade();
  EXPECT_FALSE(record().bridge);
}

TEST_P(StoredBridge, OutlivesThatStandby) {
  let_standby_inherit_it_where_no_host_takes_a_witness();
  step_until([&] { return record().term == 2; });
  EXPECT_TRUE(record().bridge);
  restart_all();
  expect_service();
}

TEST_P(StoredBridge, DoesNotEndWithAWitnessBesideAPrimaryThatHasNoOtherReplica) {
  let_standby_inherit_it_where_no_host_takes_a_witness();
  step_until([&] { return record().term == 2 && !record().replicas.empty(); });
  cluster.power_off(standby->machine);
  for (const std::shared_ptr<Disk>& disk : standby->disks) disk->facts().destroyed = true;
  EXPECT_TRUE(cluster.observer.recoverable());
}

TEST_P(StoredBridge, AStandbyThatFindsNoHostForAWitnessUsesItsOwnDisk) {
  let_standby_inherit_it_where_no_host_takes_a_witness();
  ASSERT_NO_FATAL_FAILURE(expect_service());
  EXPECT_EQ(&cluster.holder(Role::kWitness)->host(), standby);
}

TEST_P(StoredBridge, GoesOnWithoutASuccessorThatHasLostEtcd) {
  leave_bridge();
  world.run_for(1s);
  cut(standby->machine, cluster.etcd.machine);
  start_without({});
  expect_service();
}

TEST_P(StoredBridge, GoesOnWithoutAStandbyThatHasLostEtcd) {
  leave_bridge();
  cut(standby->machine, cluster.etcd.machine);
  start_without({});
  expect_service();
}

TEST_P(StoredBridge, AGatewayWithoutEtcdFollowsItThroughTheLapsedWitness) {
  leave_bridge();
  for (Machine& gateway : cluster.gateway_machines) cut(gateway, cluster.etcd.machine);
  restart_all();
  expect_back_unaided();
}

TEST_P(StoredBridge, IsPartOfAForcedRecoveryAfterEtcdIsLost) {
  leave_bridge();
  cluster.is_upgraded = GetParam() % 2 == 0;
  cluster.etcd.lose_everything();
  restart_all();
  world.run_for(1s);
  for (Host& host : cluster.hosts) host.lose_notes();
  EXPECT_FALSE(recover(cluster, false));
  EXPECT_TRUE(recover(cluster, true));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.holder(Role::kWitness) != nullptr; }, 10s));
  EXPECT_GE(cluster.holder(Role::kWitness)->facts().held.index, log->facts().held.index);
  expect_protected();
}

TEST_P(StoredBridge, NeedsForceIfEtcdIsLostAndThenLosesNothing) {
  leave_bridge();
  cluster.etcd.lose_everything();
  restart_all();
  world.run_for(1s);
  EXPECT_FALSE(recover(cluster, false));
  EXPECT_TRUE(recover(cluster, true));
  expect_protected();
  EXPECT_TRUE(cluster.observer.holds_released(cluster.holder(Role::kPrimary)->facts()));
}

TEST_P(StoredBridge, SaysThatItsWitnessIsFullAndGoesOnOnceThatHasRoom) {
  leave_bridge();
  witness->disk_full = true;
  restart_all();
  expect_no_swap();
  EXPECT_TRUE(cluster.find(log->facts().member.id)->node().problem().ends_with("its disk is full"));
  witness->disk_full = false;
  expect_service();
  expect_back_unaided();
}

TEST_P(StoredBridge, AFullWitnessNeedsNothingOfOneThatEndsNoEpoch) {
  leave_bridge(0s);
  const Position base = log->facts().held;
  const Entry unfinished = Entry::after(base, record().term, false, {}, {});
  cluster.observer.on_entry(base, unfinished.position, 0);
  store(unfinished);
  witness->log_full = true;
  restart_all();
  expect_service();
  witness->log_full = false;
  expect_back_unaided();
}

TEST_P(StoredBridge, PowerMayFailAtAnyPointOfItsHandback) {
  leave_bridge();
  for (int cuts = 0; cuts < 5; ++cuts) {
    restart_all();
    const Index before = witness->disks.back()->facts().held.index;
    step_until([&] { return witness->disks.back()->facts().held.index > before || !record().bridge; });
    world.run_for(world.random.between(0ms, 3ms));
  }
  expect_service();
  expect_back_unaided();
}

TEST_P(StoredBridge, ARecoveryThatChoseARolledBackOneHalts) {
  leave_bridge();
  const Facts& lapsed = witness->disks.back()->facts();
  restart_all();
  step_until([&] { return lapsed.held == log->facts().held; });
  cluster.power_off(primary->machine);
  log->roll_back();
  cluster.etcd.lose_everything();
  cluster.start(primary->machine);
  world.run_for(1s);
  EXPECT_TRUE(recover(cluster, true));
  EXPECT_TRUE(cluster.run_until([&] { return record().replies_lost; }, 10s));
  EXPECT_TRUE(recover(cluster, true));
  expect_protected();
}

TEST_P(StoredBridge, APrimaryThatNoGatewayReachesGivesWayToIt) {
  leave_bridge();
  for (Host& host : cluster.hosts) host.takes_witnesses = false;
  for (Machine& gateway : cluster.gateway_machines) {
    for (Host* host : {primary, standby}) cut(gateway, host->machine);
  }
  start_without({});
  ASSERT_TRUE(cluster.run_until([&] { return record().replica(Role::kWitness) != nullptr; }, 5s));
  EXPECT_EQ(record().replica(Role::kWitness)->host, witness->machine.name());
}

TEST_P(StoredBridge, APrimaryWhoseGatewaysAreDownStays) {
  leave_bridge();
  for (Machine& gateway : cluster.gateway_machines) gateway.pause();
  for (Host* host : {primary, witness}) cluster.start(host->machine);
  world.run_for(7s);
  EXPECT_EQ(record().term, 2);
  EXPECT_FALSE(record().bridge);
}

TEST_P(StoredBridge, ThatWasRolledBackWaitsForTheStandbysHostAndIsRefused) {
  cluster.etcd.machine.powered = false;
  leave_bridge();
  power_everything_off();
  log->roll_back();
  primary->note = {};
  start_without({standby});
  expect_no_swap();
  start_without({});
  expect_refusal();
}

class HomeWitness : public Scenario {
 protected:
  HomeWitness() : Scenario({.hosts = 3}) {}

  // No host is left for another witness.
  void leave_it_alone() {
    for (Host& host : cluster.hosts) host.takes_witnesses = false;
    cluster.power_off(witness->machine);
    world.run_for(2s);
    ASSERT_EQ(record().witnesses().size(), 1);
    EXPECT_LT(cluster.longest_wait, 1s);
  }
  bool has_one_beside_the_standby() const {
    return std::ranges::count(record().witnesses(), standby->machine.name(), &Member::host) > 0;
  }
  void expect_to_outlive_a_power_cut() {
    for (Host& host : cluster.hosts) host.takes_witnesses = true;
    restart_all();
    expect_back_unaided();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, HomeWitness, kScenarioSeeds);

TEST_P(HomeWitness, OutlivesAPowerLossThatTookTheOtherFirst) {
  leave_it_alone();
  expect_to_outlive_a_power_cut();
}

TEST_P(HomeWitness, OutlivesACrashOfTheGuest) {
  leave_it_alone();
  const std::vector<Member> before = record().witnesses();
  cluster.holder(Role::kPrimary)->guest()->doom();
  world.run_for(2s);
  EXPECT_EQ(record().term, 2);
  EXPECT_EQ(std::ranges::count(record().replicas, before.front()), 1);
  EXPECT_LT(cluster.longest_wait, 1s);
  expect_to_outlive_a_power_cut();
}

TEST_P(HomeWitness, AStallOfItsWholeHostIsNotHeldAgainstIt) {
  leave_it_alone();
  const Copy& home = *cluster.holder(Role::kWitness);
  Copy& leader = *cluster.holder(Role::kPrimary);
  step_until([&] { return leader.facts().held.index > home.facts().held.index; });
  leader.node().on_link_lost(0, Lane::kProbe, Loss::kUnknown, primary->machine.clock());
  for (Host* host : {primary, standby}) host->machine.pause();
  ++primary->disk_stalls;
  world.run_for(1s);
  for (Host* host : {primary, standby}) host->machine.resume();
  world.run_for(10ms);
  --primary->disk_stalls;
  world.run_for(300ms);  // a stand-in is soon due anyway
  EXPECT_TRUE(record().has_replica(home.id()));
  EXPECT_FALSE(has_one_beside_the_standby());
}

TEST_P(HomeWitness, IsJoinedByOneBesideTheStandby) {
  leave_it_alone();
  world.run_for(30s);
  EXPECT_TRUE(has_one_beside_the_standby());
  EXPECT_LT(cluster.longest_wait, 1s);
  expect_to_outlive_a_power_cut();
}

TEST_P(HomeWitness, OnAStalledDiskHoldsRepliesWhileOneIsFilledBesideTheStandby) {
  leave_it_alone();
  ++primary->disk_stalls;
  world.run_for(2s);
  EXPECT_LT(cluster.last_reply, world.now() - 1950ms);
  --primary->disk_stalls;
  world.run_for(500ms);
  EXPECT_TRUE(has_one_beside_the_standby());
  EXPECT_GT(cluster.last_reply, world.now() - 500ms);
  expect_to_outlive_a_power_cut();
}

// The primary's log fills while it cannot swap.
TEST_P(HomeWitness, CarriesOnIfANewWitnessFailsAsItIsRecorded) {
  Cluster busy(world, {.request_gap = 10ms, .ballast = 512 * kKiB});
  ASSERT_TRUE(busy.run_until([&] { return busy.is_protected(); }, 10s));
  Copy& leader = *busy.holder(Role::kPrimary);
  const Record before = busy.record();
  ASSERT_TRUE(leader.primary()->replicas().replace(Role::kWitness, ""));
  step_until([&] { return busy.etcd.state().record.version > before.version; });
  busy.etcd.machine.cut_off.insert(&leader.machine());
  for (const Record* one : {&before, &busy.etcd.state().record})
    busy.host_named(one->replica(Role::kWitness)->host).machine.pause();
  world.run_for(4s);
  busy.etcd.machine.cut_off.clear();
  EXPECT_TRUE(busy.run_until([&, since = world.now()] { return busy.last_reply > since; }, 10s));
}

}  // namespace
}  // namespace ccr::sim
