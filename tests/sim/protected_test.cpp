// `protected` ends within a second of a fault that would make a failover slow, and says why (R9).
#include <gmock/gmock.h>

#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class Protected : public Scenario {
 protected:
  void expect_soon(const std::string& reason) {
    world.run_for(990ms);
    for (int look = 0; look < 100; ++look, world.run_for(100ms)) {
      ASSERT_EQ(status().state, Status::State::kUnprotected) << look;
      ASSERT_THAT(status().reason, testing::HasSubstr(reason)) << look;
    }
    for (Machine* machine : cluster.machines()) machine->cut_off.clear();
    expect_protected();
    EXPECT_EQ(record().term, 1);
  }

  Machine& gateway = cluster.gateway_machines.front();
};

INSTANTIATE_TEST_SUITE_P(Seeds, Protected, kScenarioSeeds);

TEST_P(Protected, EndsWhenTheStandbyIsCutFromTheWitness) {
  world.run_for(world.random.between(0s, 1s));
  cut(standby->machine, witness->machine);
  expect_soon("cannot reach the witness");
}

TEST_P(Protected, EndsWhenTheStandbyIsCutFromAGateway) {
  world.run_for(world.random.between(0s, 1s));
  cut(standby->machine, gateway);
  expect_soon("a gateway cannot reach standby");
}

TEST_P(Protected, AGatewayTellsOfThatBeforeItsNextKeepalive) {
  for (int times = 0; times < 5; ++times) {
    world.run_for(world.random.between(0s, 1s));
    cut(standby->machine, gateway);
    world.run_for(850ms);
    EXPECT_FALSE(cluster.is_protected());
    for (Machine* machine : cluster.machines()) machine->cut_off.clear();
    expect_protected();
  }
}

TEST_P(Protected, EndsWhenAGatewayReachesNeitherPrimaryNorStandby) {
  for (Host* host : {primary, standby}) cut(gateway, host->machine);
  expect_soon("a gateway cannot reach the primary");
}

TEST_P(Protected, EndsWhenAnIdleGatewayIsCutFromThePrimary) {
  cluster.trading = false;
  world.run_for(world.random.between(1s, 2s));
  cut(gateway, primary->machine);
  expect_soon("a gateway cannot reach the primary");
}

TEST_P(Protected, OutlastsAGatewaysStall) {
  gateway.pause();
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.is_protected(); }, 2s));
  gateway.resume();
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.is_protected(); }, 2s));
}

// The standby's running test of its link to the witness is answered after the primary's last heartbeat.
TEST_P(Protected, AnAnswerFromBeforeACutIsNoCompany) {
  Copy& copy = *cluster.holder(Role::kStandby);
  for (Host& host : cluster.hosts) {
    if (&host != standby) cut(standby->machine, host.machine);
    if (&host != primary && &host != standby) cluster.power_off(host.machine);
  }
  world.run_for(1ms);
  const CopyId from = record().replica(Role::kWitness)->id;
  copy.handle([&] { copy.node().on_message(from, Lane::kProbe, Answer{1, true}, standby->machine.clock()); });
  world.run_for(3s);
  EXPECT_EQ(record().term, 1);
}

// Its first read comes too early.
TEST_P(Protected, AStandbyReadsARecordThatADeadPrimaryAnnounced) {
  Copy& copy = *cluster.holder(Role::kStandby);
  const Record next = descended_from(record(), record());
  cluster.power_off(primary->machine);
  world.run_for(1ms);
  const Heartbeat announcement{.term = next.term, .record_version = next.version};
  copy.handle([&] {
    copy.node().on_message(next.primary.id, Lane::kControl, announcement, standby->machine.clock());
  });
  world.run_for(10ms);
  cluster.etcd.put(next);
  world.run_for(50ms);
  EXPECT_EQ(copy.node().record().version, next.version);
}

}  // namespace
}  // namespace ccr::sim
