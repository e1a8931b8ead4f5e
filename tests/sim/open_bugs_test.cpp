// The known issues of the README that the simulator shows. Each is expected to fail: it is reported as
// skipped while its promise is broken, and fails once that holds, so that the fix turns it into a plain
// scenario.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class OpenBug : public Scenario {
 protected:
  static void expect_broken(bool holds, std::string_view promise) {
    ASSERT_FALSE(holds) << "this holds now: " << promise;
    GTEST_SKIP() << "expected failure: " << promise;
  }
  bool serves_within(Duration limit) {
    world.run_for(100ms);
    return cluster.run_until([&, since = world.now()] { return cluster.last_reply > since; }, limit - 100ms);
  }
  template <typename Finding>
  bool passes_without(Duration time) {
    try {
      world.run_for(time);
      return true;
    } catch (const Finding&) {
      return false;
    }
  }
  void deafen(const Machine& deaf) {
    for (Machine* machine : cluster.machines()) {
      if (machine != &deaf) machine->cut_off.insert(&deaf);
    }
    cluster.etcd.machine.cut_off.insert(&deaf);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, OpenBug, kScenarioSeeds);

TEST_P(OpenBug, Number8AGatewayThatWasOutOfTouchVouchesForARolledBackDisk) {
  cluster.etcd.machine.powered = false;
  cluster.gateway_machines.front().pause();
  cut(cluster.gateway_machines.front(), primary->machine);
  world.run_for(100ms);
  witness->disks.back()->back_up();
  world.run_for(1s);
  for (Host* host : {primary, standby, witness}) cluster.power_off(host->machine);
  cluster.power_off(cluster.gateway_machines.back());
  world.run_for(100ms);
  witness->disks.back()->roll_back();
  cluster.etcd.machine.powered = true;
  cluster.start(witness->machine);
  cluster.gateway_machines.front().resume();
  expect_broken(passes_without<UnnoticedRollback>(30s), "no older history is served");
}

// The standby went on alone, so the other two cannot tell this from a power cut that it did not survive.
TEST_P(OpenBug, Number10EtcdsFoldersAreRolledBackWhileAllWhoKnowAreAway) {
  const Lookup folders = cluster.etcd.state();
  for (Host* host : {primary, witness}) cluster.power_off(host->machine);
  expect_protected();
  for (Host& host : cluster.hosts) cluster.power_off(host.machine);
  for (Machine& gateway : cluster.gateway_machines) cluster.power_off(gateway);
  cluster.restore_etcd(folders);
  for (Host* host : {primary, witness}) cluster.start(host->machine);
  expect_broken(passes_without<Violation>(30s), "nobody goes on from an old record");
}

TEST_P(OpenBug, Number34AStandbyGoesDeafAsItSwaps) {
  primary->machine.pause();
  step_until([&] { return record().term > 1; });
  for (Host* host : {standby, witness}) deafen(host->machine);
  primary->machine.resume();
  world.run_for(1s);
  expect_broken(serves_within(30s), "a whole copy that reaches etcd, a gateway and spare hosts serves");
}

TEST_P(OpenBug, Number45AQueueFormsAtOneStroke) {
  const Term term = record().term;
  primary->machine.queue = 900ms;
  world.run_for(2s);
  expect_broken(record().term == term, "a full link only makes replies late");
}

}  // namespace
}  // namespace ccr::sim
