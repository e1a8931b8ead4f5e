// A forced recovery has gone on without the hosts of the last record, and they return (N7).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class Fenced : public DiskScenario {
 protected:
  Fenced() : DiskScenario({.hosts = 10, .gateway_folder = true}) {}

  // Only a witness that had been replaced is left. The second gateway is away with the others.
  void SetUp() override {
    DiskScenario::SetUp();
    cluster.power_off(witness->machine);
    world.run_for(2s);
    expect_protected();
    backup = cluster.etcd.state();
    for (const Member& member : record().members()) away.insert(&cluster.host_named(member.host).machine);
    for (const Notary& notary : record().notaries) away.insert(&cluster.host_named(notary.host).machine);
    away.insert(&cluster.gateway_machines.back());
    for (Machine* machine : away) machine->pause();
    cluster.start(witness->machine);
    world.run_for(2s);
    ASSERT_FALSE(recover(cluster, true));
  }
  // Empty hosts stand in for so many notaries, and four answer in all, only for the moment of the recovery.
  // With several, one must stand in for the primary's host too. All then forget the forced record, so that
  // only their promises count.
  void force_with_stand_ins(size_t count) {
    for (const Notary& notary : record().notaries) {
      if (notary.host != record().primary.host && called.size() < 4)
        called.push_back(&cluster.host_named(notary.host));
    }
    Host* const in_sync = &cluster.host_named(record().replica(Role::kStandby)->host);
    if (std::ranges::count(called, in_sync) == 0) called.push_back(in_sync);
    stand_ins = std::span(called).first(count);
    for (Host* host : called) cluster.power_off(host->machine);
    for (Host* host : stand_ins) {
      cluster.back_up(*host);
      cluster.wipe(*host);
    }
    for (Host* host : called) {
      host->is_drained = true;
      host->machine.resume();
      const auto disks = std::exchange(host->disks, {});  // their copies are slow to open
      cluster.start(host->machine);
      host->disks = disks;
    }
    std::vector<Notary> fifth;
    if (count > 1) {
      ASSERT_FALSE(recover(cluster, true));
      fifth.push_back({record().primary.host, {}, cluster.new_id(), cluster.new_id()});
    }
    Machine& old_primary = cluster.holder(Role::kPrimary)->machine();
    old_primary.powered = false;  // or it would find the requests to sign when it wakes
    ASSERT_TRUE(recover(cluster, true, fifth));
    std::map<Host*, NotaryDisk> promised;
    for (Host* host : called) promised[host] = host->notary.disk;
    step_until([&] { return record().generation != 0; });
    world.run_for(10ms);  // for the news of the seal
    for (Host* host : called) {
      host->is_drained = false;
      cluster.power_off(host->machine);
      host->notary.disk = promised[host];
    }
    expect_service();
    world.run_for(2s);
    old_primary.powered = true;
  }
  void stop_the_hosts_that_know() {
    for (Host* host : cluster.all_hosts()) {
      if (!away.contains(&host->machine)) cluster.power_off(host->machine);
    }
  }
  // With the disks that were called destroyed. Each primary reads etcd, and waits for the notaries' answers.
  void let_the_others_return() {
    for (Host* host : stand_ins) cluster.roll_back(*host);
    for (Host* host : called) cluster.start(host->machine);
    for (Machine* machine : cluster.machines()) machine->resume();
    world.run_for(kLookupInterval + 2s);
  }
  bool does_the_old_history_serve_if_nobody_knows() {
    stop_the_hosts_that_know();
    cluster.power_off(cluster.gateway_machines.front());
    cluster.restore_etcd(backup);
    const Time last_reply = cluster.last_reply;
    let_the_others_return();
    world.run_for(20s);
    return cluster.last_reply > last_reply + 1s;  // the paused gateway may have had some on their way
  }
  void expect_only_the_recovered_history() {
    expect_no_reply_for(20s);
    const GenerationId recovered = record().generation_id;
    start_all();
    expect_service();
    EXPECT_EQ(cluster.etcd.state().record.generation_id, recovered);
  }

  Lookup backup;
  std::set<Machine*> away;
  std::vector<Host*> called;
  std::span<Host*> stand_ins;
};

// All who promised were stand-ins, and the real disks return after all.
class Forced : public Fenced {
 protected:
  void SetUp() override {
    Fenced::SetUp();
    force_with_stand_ins(4);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Fenced, kScenarioSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, Forced, kScenarioSeeds);

TEST_P(Fenced, TheOldHistoryNeverServesThoughOneDiskThatWasCalledDestroyedReturns) {
  force_with_stand_ins(1);
  EXPECT_FALSE(does_the_old_history_serve_if_nobody_knows());
  expect_only_the_recovered_history();
}

TEST_P(Forced, TheOldPrimaryHoldsItsOutputThoughNobodySaysThatTheRecoveryWasSealed) {
  stop_the_hosts_that_know();
  cluster.power_off(cluster.gateway_machines.front());
  let_the_others_return();
  expect_only_the_recovered_history();
}

TEST_P(Forced, AGatewayPutsItBackIfEtcdLosesIt) {
  stop_the_hosts_that_know();
  cluster.restore_etcd(backup);
  world.run_for(2s);
  EXPECT_EQ(cluster.etcd.state().record.generation_id, record().generation_id);
  let_the_others_return();
  expect_only_the_recovered_history();
}

TEST_P(Forced, AGatewayPutsItBackIfEtcdLosesEverything) {
  stop_the_hosts_that_know();
  cluster.etcd.lose_everything();
  let_the_others_return();
  EXPECT_FALSE(recover(cluster, false));
  expect_only_the_recovered_history();
}

TEST_P(Forced, AGatewayThatHasServedItNeverServesTheOldHistory) {
  const Gateway& gateway = *cluster.gateway_on(cluster.gateway_machines.front());
  stop_the_hosts_that_know();
  cut(gateway.machine(), cluster.etcd.machine);
  cluster.restore_etcd(backup);
  world.run_for(100ms);
  const uint64_t answers = gateway.answers();
  let_the_others_return();
  gateway.machine().cut_off.clear();
  cluster.etcd.machine.cut_off.clear();
  world.run_for(2 * kLookupInterval + 2s);
  EXPECT_EQ(gateway.answers(), answers);
  expect_only_the_recovered_history();
}

TEST_P(Forced, AGatewayRemembersItThroughAPowerCut) {
  stop_the_hosts_that_know();
  cluster.power_off(cluster.gateway_machines.front());
  cluster.restore_etcd(backup);
  cluster.start(cluster.gateway_machines.front());
  world.run_for(2s);
  let_the_others_return();
  expect_only_the_recovered_history();
}

TEST_P(Forced, AndServesNoOldHistoryThatWasThereBeforeIt) {
  stop_the_hosts_that_know();
  for (Machine& gateway : cluster.gateway_machines) cluster.power_off(gateway);
  cluster.restore_etcd(backup);
  let_the_others_return();
  const Time last_reply = cluster.last_reply;
  cluster.start(cluster.gateway_machines.front());
  world.run_for(2 * kLookupInterval + 2s);
  EXPECT_EQ(cluster.last_reply, last_reply);
  expect_only_the_recovered_history();
}

// Outside the promises: until then the old hosts see only a power cut, after which they must serve.
TEST_P(Forced, TheOldHistoryHaltsOnceSomebodyWhoKnowsOfItReturns) {
  const GenerationId recovered = record().generation_id;
  ASSERT_TRUE(does_the_old_history_serve_if_nobody_knows());
  cluster.start(cluster.gateway_machines.front());
  world.run_for(2 * kLookupInterval + 2s);
  EXPECT_EQ(cluster.etcd.state().record.generation_id, recovered);
  expect_no_reply_for(20s);
  start_all();
  expect_service();
  EXPECT_EQ(cluster.etcd.state().record.generation_id, recovered);
}

}  // namespace
}  // namespace ccr::sim
