// Bridges that a primary of 0.4.0 has left on its disk, and the home witness, which has their job now.
#include "tests/sim/legacy_scenario.h"

namespace ccr::sim {
namespace {

class StoredBridge : public LegacyScenario {
 protected:
  // Moves the witness's last entries into a recorded bridge.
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
    cluster.stop_as_old_release();
    lapsed.roll_back();
    lapsed.facts().rolled_back = lapsed.facts().went_back = false;
    lapsed.write(record());
    while (lapsed.dirty()) lapsed.sync(world.random);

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

  std::shared_ptr<Disk> log;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StoredBridge, kScenarioSeeds);

TEST_P(StoredBridge, IsHandedBackAndThenGoes) {
  leave_bridge();
  start_without({});
  expect_no_swap();
  open();
  expect_every_reply();
  EXPECT_TRUE(cluster.run_until([&] { return log->facts().destroyed; }, 10s));
}

// A primary of 0.4.0 kept an inherited bridge in the record beside a witness on its own host.
TEST_P(StoredBridge, ThatAWitnessHasOutrunLeavesTheRecordBeforeAnyReply) {
  Disk& home = *primary->disks.back();
  leave_bridge();
  Record next = descended_from(stored(), stored());
  next.replicas = {{home.facts().member.id, Role::kWitness, primary->machine.name()}};
  home.facts().destroyed = false;
  home.write(next);
  while (home.dirty()) home.sync(world.random);
  primary->last_record = next;
  cluster.etcd.put(next);
  open();
  ASSERT_TRUE(cluster.run_until([&, since = world.now()] { return cluster.last_reply > since; }, 20s));
  EXPECT_FALSE(record().bridge);
  expect_every_reply();
  EXPECT_TRUE(cluster.run_until([&] { return log->facts().destroyed; }, 10s));
}

TEST_P(StoredBridge, AGatewayWithoutEtcdFollowsItThroughTheLapsedWitness) {
  leave_bridge();
  open();
  for (Machine& gateway : cluster.gateway_machines) cut(gateway, cluster.etcd.machine);
  expect_every_reply();
}

TEST_P(StoredBridge, IsPartOfAForcedRecoveryAfterEtcdIsLost) {
  leave_bridge();
  cluster.etcd.lose_everything();
  for (Host& host : cluster.hosts) host.lose_notes();
  start_without({});
  expect_every_reply_by_force();
}

TEST_P(StoredBridge, NeedsNoForceIfEtcdIsLost) {
  leave_bridge();
  cluster.etcd.lose_everything();
  open();
  expect_every_reply();
}

TEST_P(StoredBridge, SaysThatItsWitnessIsFullAndGoesOnOnceThatHasRoom) {
  leave_bridge();
  witness->disk_full = true;
  open();
  world.run_for(1s);
  expect_no_swap();
  EXPECT_TRUE(cluster.find(log->facts().member.id)->node().problem().ends_with("its disk is full"));
  witness->disk_full = false;
  step_until([&] { return !record().bridge; });
  expect_every_reply();
}

TEST_P(StoredBridge, AFullWitnessNeedsNothingOfOneThatEndsNoEpoch) {
  leave_bridge(0s);
  const Position base = log->facts().held;
  const Entry unfinished = Entry::after(base, record().term, false, {}, {});
  cluster.observer.on_entry(base, unfinished.position, 0);
  store(unfinished);
  witness->log_full = true;
  open();
  expect_service();
  witness->log_full = false;
  expect_back_unaided();
}

TEST_P(StoredBridge, PowerMayFailAtAnyPointOfItsHandback) {
  leave_bridge();
  open();
  for (int cuts = 0; cuts < 5; ++cuts) {
    restart_all();
    const Index before = witness->disks.back()->facts().held.index;
    step_until([&] { return witness->disks.back()->facts().held.index > before || !record().bridge; });
    world.run_for(world.random.between(0ms, 3ms));
  }
  expect_every_reply();
}

TEST_P(StoredBridge, ARecoveryThatChoseARolledBackOneHalts) {
  leave_bridge();
  const Facts& lapsed = witness->disks.back()->facts();
  open();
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

TEST_P(StoredBridge, ThatWasRolledBackWaitsForTheStandbysHostAndIsRefused) {
  leave_bridge();
  log->roll_back();
  primary->note = {};
  start_without({standby});
  expect_to_wait();
  open();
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
