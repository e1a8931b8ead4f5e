// After an outage, the guest hears of dead connections before any new input (R7).
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class DeadConnections : public Scenario {
 protected:
  // All gateways, or in half of the seeds only the first.
  void lose_gateways() {
    for (Machine& machine : cluster.gateway_machines) {
      dead_[&machine] = cluster.gateway_on(machine)->id();
      cluster.power_off(machine);
      if (GetParam() % 2 == 0) break;
    }
  }
  void start_gateways() {
    for (Machine& machine : cluster.gateway_machines) {
      if (dead_.contains(&machine)) cluster.start(machine);
    }
  }
  const Streams& streams() { return cluster.holder(Role::kPrimary)->primary()->streams(); }
  void expect_closes_before_the_next_reply() {
    ASSERT_TRUE(cluster.run_until([&, since = world.now()] { return cluster.last_reply > since; }, 10s));
    for (const auto& [machine, id] : dead_) EXPECT_TRUE(streams().is_retired(id));
    expect_protected();
    EXPECT_FALSE(streams().live().contains(kOutageMark));
  }

 private:
  std::map<const Machine*, GatewayId> dead_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DeadConnections, kScenarioSeeds);

TEST_P(DeadConnections, CloseBeforeANewClientIsAnsweredAfterAPowerCut) {
  lose_gateways();
  start_gateways();
  restart_all();
  expect_closes_before_the_next_reply();
}

TEST_P(DeadConnections, CloseFirstUnderTheSuccessorOfARestoredPrimary) {
  lose_gateways();
  if (GetParam() % 2 == 0) cluster.gateway_machines.back().pause();
  restart_all();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 20s));
  cluster.kill(cluster.holder(Role::kPrimary)->machine());
  start_gateways();
  expect_closes_before_the_next_reply();
}

TEST_P(DeadConnections, CloseFirstAfterATakeoverThatWaitedForEtcd) {
  cluster.etcd.machine.pause();
  cluster.kill(primary->machine);
  world.run_for(1s);
  lose_gateways();
  start_gateways();
  world.run_for(5s);
  cluster.etcd.machine.resume();
  expect_closes_before_the_next_reply();
}

TEST_P(DeadConnections, ThatALiveGatewayReportsCloseBeforeAnothersInput) {
  cluster.trading = false;
  expect_protected();
  Gateway& leaving = *cluster.gateway_on(cluster.gateway_machines.front());
  Gateway& coming = *cluster.gateway_on(cluster.gateway_machines.back());
  coming.hang_up();
  leaving.send_burst(1);
  expect_protected();
  const std::vector<ConnectionId> ending = cluster.holder(Role::kPrimary)->guest()->open_connections();
  for (Host* host : cluster.all_hosts()) cluster.power_off(host->machine);
  for (int batch = 0; batch < 8; ++batch, world.run_for(200ms)) leaving.send_burst(100);
  leaving.hang_up();
  coming.send_burst(1);
  for (Host* host : cluster.all_hosts()) cluster.start(host->machine);
  ASSERT_TRUE(
      cluster.run_until([&, before = coming.answers()] { return coming.answers() > before; }, 10s, 200us));
  for (const ConnectionId open : cluster.holder(Role::kPrimary)->guest()->open_connections())
    EXPECT_EQ(std::ranges::count(ending, open), 0);
}

TEST_P(DeadConnections, AreNotAwaitedInAnOrdinaryFailoverAfterARestore) {
  restart_all();
  expect_protected();
  world.run_for(3s);
  cluster.longest_wait = {};
  cluster.power_off(cluster.gateway_machines.front());
  cluster.power_off(cluster.holder(Role::kPrimary)->machine());
  expect_service();
  EXPECT_LT(cluster.longest_wait, 1s);
}

}  // namespace
}  // namespace ccr::sim
