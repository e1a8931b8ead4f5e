// A successor that releases within its predecessor's lease (R6). The observer checks promise 3.
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class Fencing : public DiskScenario {
 protected:
  Fencing() : DiskScenario({.hosts = 4, .gateways = 3, .sync_time = 1ms}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    cluster.shape.request_gap = 2ms;
    world.run_for(200ms);
  }

  // A firewall refuses the standby, so the primary looks gone while it runs and has its lease.
  void depose_a_live_primary() {
    standby->machine.refused.insert(&primary->machine);
    witness->machine.cut_off.insert(&primary->machine);
    cut(primary->machine, cluster.etcd.machine);
    step_until([&] { return record().term == 2; });
  }
  int64_t ms_until_release_in(Term term) {
    const Time began = world.now();
    step_until([&] { return is_released_in(term); });
    return (world.now() - began) / 1ms;
  }
  Machine& first_gateway() { return cluster.gateway_machines.front(); }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Fencing, kScenarioSeeds);

TEST_P(Fencing, AKilledPrimarysLeaseIsNotOutwaited) {
  cluster.kill(primary->machine);
  EXPECT_LT(ms_until_release_in(2), 20);
  expect_service();
}

TEST_P(Fencing, NorIsThatOfOneThatGivesWay) {
  ASSERT_TRUE(leader().switch_over(primary->machine.clock()));
  EXPECT_LT(ms_until_release_in(2), 20);
  expect_service();
}

TEST_P(Fencing, NorThatOfALiveOneWhichEveryGatewayHasLeft) {
  depose_a_live_primary();
  expect_service();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Fencing, AFrozenGatewayIsNoDeadOne) {
  first_gateway().pause();
  cluster.kill(primary->machine);
  EXPECT_THAT(ms_until_release_in(2), testing::AllOf(testing::Ge(kLease / 1ms), testing::Lt(80)));
}

TEST_P(Fencing, NorIsOneThatReachesOnlyThePredecessor) {
  cut(first_gateway(), standby->machine);
  cut(first_gateway(), cluster.etcd.machine);
  depose_a_live_primary();
  EXPECT_GE(ms_until_release_in(2), 50);
  expect_service();
}

// It greets the successor, and so looks alive, but has not heard of the term.
TEST_P(Fencing, NorOneThatIsDeafToTheSuccessor) {
  standby->machine.cut_off.insert(&first_gateway());
  cluster.kill(primary->machine);
  EXPECT_GE(ms_until_release_in(2), 50);
}

// The guest has had no input of it, so no epoch that the predecessor can release has output for it.
TEST_P(Fencing, AGatewayThatIsNewHoldsNobodyUp) {
  cluster.kill(first_gateway());
  world.run_for(kRetireSilentAfter + 1s);
  cut(first_gateway(), standby->machine);
  // The standby's next acknowledgement is refused, and no heartbeat shows it that the primary still runs.
  const Position& held = cluster.holder(Role::kStandby)->facts().held;
  ASSERT_TRUE(cluster.run_until([&, before = held.index] { return held.index > before; }, 1s, 10us));
  standby->machine.refused.insert(&primary->machine);
  primary->machine.cut_off.insert(&standby->machine);
  world.run_for(3ms);
  cluster.start(first_gateway());
  EXPECT_LT(ms_until_release_in(2), 20);
}

// The successor of a restart has granted no lease, and learns from its replicas what they have.
TEST_P(Fencing, AReplicaTellsOfTheLeaseThatItGranted) {
  first_gateway().pause();
  cluster.holder(Role::kPrimary)->guest()->doom();
  ++cluster.bad_luck;
  step_until([&] { return record().term == 2; });
  EXPECT_GE(ms_until_release_in(2), 50);
}

TEST_P(Fencing, OneSwapReplacesAKilledPrimaryAndSetsItsWitnessAside) {
  cluster.trading = false;
  world.run_for(20ms);
  cluster.holder(Role::kPrimary)->hold_guest(1s);
  world.run_for(20ms);
  const uint64_t version = record().version;
  cluster.kill(primary->machine);
  step_until([&] { return is_released_in(2); });
  EXPECT_EQ(record().version, version + 1);
  EXPECT_TRUE(lags(primary));
}

TEST_P(Fencing, ItTakesTwoIfTheFarWitnessLacksAnEpoch) {
  ++witness->disk_stalls;
  const Index stored = leader().log().last().index;
  const Position& held = cluster.holder(Role::kStandby)->facts().held;
  step_until([&] { return held.index > stored && held.ends_epoch != 0; });
  cluster.kill(primary->machine);
  step_until([&] { return record().term == 2; });
  EXPECT_NE(witness_on(primary), 0);
  --witness->disk_stalls;
  expect_service();
}

// The swap has won in etcd, and is sealed only when the primary has long had its links back.
TEST_P(Fencing, AStandbyAcknowledgesNothingAboveTheFloorOfItsSwap) {
  cluster.etcd.swap_delay = 40ms;
  cut(primary->machine, cluster.etcd.machine);
  for (Machine& gateway : cluster.gateway_machines) cut(gateway, cluster.etcd.machine);
  standby->machine.refused.insert(&primary->machine);
  primary->machine.refused.insert(&standby->machine);
  cluster.holder(Role::kPrimary)->hold_guest(8ms);
  step_until([&] { return cluster.etcd.state().record.term == 2; });
  for (Host* host : {primary, standby}) host->machine.refused.clear();
  step_until([&] { return record().term == 2; });
  expect_service();
}

// At an address the predecessor's filter is the fence.
class Dismissing : public DiskScenario {
 protected:
  Dismissing() : DiskScenario({.hosts = 4, .gateways = 0, .sync_time = 1ms, .has_address = true}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    cluster.shape.request_gap = 2ms;
    world.run_for(200ms);
  }

  // It is cut off from all but the clients, and a firewall makes it look gone.
  void depose(const Host& live) {
    const Term term = record().term;
    for (Host& host : cluster.hosts) {
      if (&host != &live) host.machine.refused.insert(&live.machine);
    }
    cut(cluster.holder(Role::kPrimary)->machine(), cluster.etcd.machine);
    step_until([&] { return record().term > term; });
  }
  int64_t ms_until_release_in(Term term) {
    const Time began = world.now();
    step_until([&] { return is_released_in(term); });
    return (world.now() - began) / 1ms;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Dismissing, kScenarioSeeds);

TEST_P(Dismissing, AKilledPrimarysLeaseIsNotOutwaited) {
  cluster.kill(primary->machine);
  EXPECT_LT(ms_until_release_in(2), 20);
  expect_service();
}

TEST_P(Dismissing, NorIsThatOfOneThatGivesWay) {
  ASSERT_TRUE(leader().switch_over(primary->machine.clock()));
  EXPECT_LT(ms_until_release_in(2), 20);
  expect_service();
}

TEST_P(Dismissing, NorThatOfALiveOne) {
  depose(*primary);
  EXPECT_LT(ms_until_release_in(2), 30);
  expect_service();
}

TEST_P(Dismissing, NorThatOfOneThatFreezesAndThawsWithinIt) {
  primary->machine.pause();
  depose(*primary);
  EXPECT_LT(ms_until_release_in(2), 30);
  primary->machine.resume();
  expect_service();
}

TEST_P(Dismissing, WithoutAReceiptTheLeaseIsOutwaited) {
  cluster.subnet->loses_dismissals = true;
  const Time began = world.now();
  depose(*primary);
  step_until([&] { return is_released_in(2); });
  EXPECT_GE(world.now() - began, kLease);
  expect_service();
}

// The first primary might otherwise still release when the third begins.
TEST_P(Dismissing, OneThatHasNotReleasedAnswersForNobody) {
  depose(*primary);
  step_until([&] { return cluster.holder(Role::kPrimary)->primary() != nullptr; });
  EXPECT_FALSE(leader().dismissible_as());
  step_until([&] { return is_released_in(2); });
  EXPECT_EQ(leader().dismissible_as(), tenure_of(record()));
}

// Heirs grant it no lease, and may learn of the swap long before it does (R14).
TEST_P(Dismissing, OneThatHasProposedItsHeirsClaimsNothingMore) {
  Copy& old = *cluster.holder(Role::kPrimary);
  cluster.etcd.swap_delay = 40ms;
  const auto is_undecided = [&] {
    return old.node().succession() && old.node().succession()->is_undecided();
  };
  step_until([&] {
    if (old.node().succession() == nullptr) old.handle([&] { old.upgrade(false); });
    return is_undecided();
  });
  EXPECT_LE(old.primary()->lease_end(), old.machine().clock());
  EXPECT_EQ(old.primary()->status(old.machine().clock()).state, Status::State::kHolding);
  expect_service();
}

}  // namespace
}  // namespace ccr::sim
