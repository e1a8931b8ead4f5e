// A replica that answers, but stays far later than the others (L7).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class LateReplica : public DiskScenario {
 protected:
  explicit LateReplica(size_t hosts = 6)
      : DiskScenario({.hosts = hosts, .request_gap = 6ms, .sync_time = 300us}) {}

  void slow_every_disk_but(const Host* quick) {
    for (Host* host : cluster.all_hosts()) host->machine.disk_time = host == quick ? 0ms : 8ms;
  }
  void await_fill() {
    ASSERT_TRUE(cluster.run_until([&] { return count_events("resyncing") > 0; }, 8s));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LateReplica, kScenarioSeeds);

TEST_P(LateReplica, EitherWitnessLeavesASlowDiskForGoodAndStaysProtected) {
  Host* slow = GetParam() % 2 == 0 ? witness : primary;
  slow->machine.disk_time = 8ms;
  await_fill();
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.is_protected(); }, 1500ms, 5ms));
  EXPECT_EQ(witness_on(slow), 0);
  world.run_for(15s);
  EXPECT_EQ(count_events("resyncing"), 1);
  expect_to_outlive_a_power_cut();
}

TEST_P(LateReplica, SoDoesOneWhoseDiskStallsInEachSecond) {
  for (int stalls = 0; stalls < 10; ++stalls) {
    ++witness->disk_stalls;
    world.run_for(100ms);
    --witness->disk_stalls;
    world.run_for(900ms);
  }
  EXPECT_TRUE(cluster.is_protected() && witness_on(witness) == 0);
}

TEST_P(LateReplica, NothingMovesIfAllDisksAreAsSlow) {
  slow_every_disk_but(nullptr);
  world.run_for(15s);
  EXPECT_EQ(count_events("resyncing"), 0);
}

TEST_P(LateReplica, NorIfNoOtherHostIsQuickerAndTriesGetRare) {
  const Record before = record();
  slow_every_disk_but(primary);
  world.run_for(50s);
  EXPECT_EQ(record().replicas, before.replicas);
  EXPECT_THAT(count_events("resyncing"), testing::AllOf(testing::Ge(1), testing::Le(2)));
}

TEST_P(LateReplica, OneThatRecoversDuringTheFillStays) {
  cluster.shape.transfer_time = 10000h;
  witness->machine.disk_time = 8ms;
  await_fill();
  witness->machine.disk_time = 0ms;
  world.run_for(4s);
  EXPECT_EQ(count_events("gave up the resync"), 1);
  EXPECT_NE(witness_on(witness), 0);
}

TEST_P(LateReplica, ARepairDoesNotWaitForATrial) {
  slow_every_disk_but(primary);
  await_fill();
  world.run_for(500ms);
  cluster.power_off((GetParam() % 2 == 0 ? standby : witness)->machine);
  world.run_for(700ms);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 2s));
}

class LateReplicaOfThreeHosts : public LateReplica {
 protected:
  LateReplicaOfThreeHosts() : LateReplica(3) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, LateReplicaOfThreeHosts, kScenarioSeeds);

TEST_P(LateReplicaOfThreeHosts, StaysWhereItIs) {
  (GetParam() % 2 == 0 ? witness : primary)->machine.disk_time = 8ms;
  world.run_for(8s);
  EXPECT_EQ(count_events("stays far later"), 1);
  EXPECT_EQ(count_events("resyncing"), 0);
  EXPECT_TRUE(cluster.is_protected());
}

}  // namespace
}  // namespace ccr::sim
