// A standby's host needs its memory for a copy that outranks it (R15).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class Eviction : public DiskScenario {
 protected:
  void SetUp() override {
    DiskScenario::SetUp();
    victim = cluster.holder(Role::kStandby);
    stall_transfers();
  }
  Result<> evict() {
    Copy& copy = *cluster.holder(Role::kPrimary);
    Result<> outcome;
    asked = standby->machine.clock();
    copy.handle([&] { outcome = leader().evict(victim->id(), "another is down", primary->machine.clock()); });
    return outcome;
  }
  bool may_close_within(Duration limit) {
    const auto is_evicted = [&] {
      victim->handle([&] { victim->node().refresh(); });
      return victim->node().is_evicted(asked);
    };
    return cluster.run_until(is_evicted, limit);
  }

  Copy* victim = nullptr;
  Time asked{};
};

INSTANTIATE_TEST_SUITE_P(Seeds, Eviction, kScenarioSeeds);

TEST_P(Eviction, ClientsDoNotNotice) {
  ASSERT_TRUE(evict());
  ASSERT_TRUE(may_close_within(1s));
  victim->offer_to_close("it was evicted");
  expect_pause_under(100ms);
  EXPECT_THAT(leaders_status().reason, HasSubstr("another is down"));
  expect_to_outlive_a_power_cut();
}

TEST_P(Eviction, AStandbyThatKeepsTheStopgapLogStays) {
  cluster.power_off(witness->machine);
  expect_service();
  EXPECT_FALSE(evict());
  EXPECT_FALSE(may_close_within(3s));
  expect_service();
}

TEST_P(Eviction, AWitnessThatFailsBeforeTheSwapCallsItOff) {
  cluster.find(witness_on(primary))->kill();
  primary->has_room_for_witness = false;
  ASSERT_TRUE(evict());
  world.run_for(20ms);
  const bool was_dropped = !record().names(victim->id());
  EXPECT_FALSE(may_close_within(3s) && !was_dropped);
  expect_service();
}

TEST_P(Eviction, ASwapThatCannotBeMadeCostsNothing) {
  cluster.power_off(cluster.etcd.machine);
  world.run_for(4s);
  ASSERT_TRUE(evict());
  world.run_for(1s);
  cluster.find(witness_on(primary))->fail_storage("its disk is full");
  world.run_for(100ms);
  cluster.start(cluster.etcd.machine);
  EXPECT_FALSE(may_close_within(3s));
  EXPECT_TRUE(record().names(victim->id()));
}

TEST_P(Eviction, ItStaysOpenOnceOnlyOneWitnessIsLeft) {
  ASSERT_TRUE(evict());
  step_until([&] { return !record().names(victim->id()); });
  cluster.find(witness_on(primary))->kill();
  step_until([&] { return record().witnesses().size() == 1; });
  EXPECT_FALSE(may_close_within(2s));
}

}  // namespace
}  // namespace ccr::sim
