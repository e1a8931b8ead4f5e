// Disks and etcd's data folders that were rolled back, while the hosts that know better boot late.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class LateHosts : public Scenario {
 protected:
  void cut_all_power() {
    for (Machine* machine : cluster.machines()) cluster.power_off(*machine);
    world.run_for(100ms);
  }
  void start_all_but(std::initializer_list<const Host*> late) {
    for (Machine* machine : cluster.machines()) {
      if (std::ranges::none_of(late, [&](const Host* host) { return &host->machine == machine; }))
        cluster.start(*machine);
    }
  }
  void roll_back_unseen(Disk& disk) {
    cluster.etcd.machine.powered = false;
    disk.back_up();
    world.run_for(1s);
    cut_all_power();
    ASSERT_TRUE(disk.roll_back());
  }
  void expect_no_swap() {
    const uint64_t version = record().version;
    world.run_for(30s);
    EXPECT_EQ(record().version, version);
  }
  void expect_refusal() {
    EXPECT_TRUE(
        cluster.run_until([&] { return record().halted.find("rolled back") != std::string::npos; }, 20s));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LateHosts, kScenarioSeeds);

TEST_P(LateHosts, ARolledBackWitnessWaitsForAHostThatKnows) {
  roll_back_unseen(*witness->disks.back());
  start_all_but({primary, standby});
  expect_no_swap();
  cluster.start((GetParam() % 2 == 0 ? primary : standby)->machine);
  expect_refusal();
}

TEST_P(LateHosts, AWipedHostVouchesForNothing) {
  roll_back_unseen(*witness->disks.back());
  standby->lose_notes();
  start_all_but({primary});
  expect_no_swap();
  cluster.start(primary->machine);
  expect_refusal();
}

TEST_P(LateHosts, ARolledBackBridgeWaitsForTheStandbysHost) {
  for (Host& host : cluster.hosts) {
    if (&host != primary && &host != standby) cluster.power_off(host.machine);
  }
  ASSERT_TRUE(cluster.run_until([&] { return record().bridge.has_value(); }, 5s));
  roll_back_unseen(*primary->disks.back());
  start_all_but({standby});
  expect_no_swap();
  cluster.start(standby->machine);
  expect_refusal();
}

TEST_P(LateHosts, OneHostThatKnowsIsEnoughAfterAPowerCut) {
  cut_all_power();
  start_all_but({GetParam() % 2 == 0 ? primary : standby});
  expect_service();
}

TEST_P(LateHosts, SoIsAGatewayThatHasLived) {
  for (Host* host : {primary, standby, witness}) cluster.power_off(host->machine);
  cluster.start(witness->machine);
  expect_service();
}

TEST_P(LateHosts, WithBothHostsWipedThereIsNobodyToWaitFor) {
  cut_all_power();
  for (Host* host : {primary, standby}) host->lose_notes();
  start_all_but({});
  expect_service();
}

TEST_P(LateHosts, APlainRecoveryEndsTheWait) {
  cut_all_power();
  start_all_but({primary, standby});
  expect_no_swap();
  ASSERT_TRUE(recover(cluster, false));
  expect_service();
  EXPECT_EQ(record().generation, 0);
}

TEST_P(LateHosts, AHostsDiskShowsThatEtcdsFoldersWereRolledBack) {
  const Lookup folders = cluster.etcd.state();
  cluster.power_off(witness->machine);
  expect_protected();
  const Host& current = cluster.holder(Role::kWitness)->host();
  cut_all_power();
  cluster.restore_etcd(folders);
  start_all_but({&current, primary, standby});
  expect_no_swap();
  cluster.start((GetParam() % 2 == 0 ? primary : standby)->machine);
  ASSERT_TRUE(cluster.run_until([&] { return record().is_objection(); }, 10s));
  start_all_but({});
  world.run_for(1s);
  ASSERT_TRUE(recover(cluster, false));
  expect_service();
}

}  // namespace
}  // namespace ccr::sim
