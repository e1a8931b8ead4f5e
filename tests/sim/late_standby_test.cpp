// A standby whose thread is late, though its host runs (L1).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class LateStandby : public DiskScenario {
 protected:
  LateStandby()
      : DiskScenario({.hosts = 4, .request_gap = 4ms, .sync_time = 300us, .event_bytes = 6 * kKiB}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    world.run_for(1s);
    cluster.longest_wait = {};
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LateStandby, testing::Range<uint64_t>(0, 2));

TEST_P(LateStandby, StaysWhileItsHostAnswers) {
  cluster.holder(Role::kStandby)->hold(60ms);
  world.run_for(300ms);
  EXPECT_EQ(count_events("steps aside"), 0);
}

TEST_P(LateStandby, UnlessItsThreadHangs) {
  cluster.holder(Role::kStandby)->hold(1h);
  world.run_for(700ms);
  EXPECT_EQ(count_events("steps aside"), 1);
  EXPECT_LT(cluster.longest_wait / 1ms, 125);
}

TEST_P(LateStandby, OneWhoseHostFreezesInACrowdedSurgeIsSoonLeft) {
  leader().contention().on_cores(true, true, primary->machine.clock());
  standby->machine.pause();
  world.run_for(700ms);
  EXPECT_LT(cluster.longest_wait / 1ms, 50);
}

}  // namespace
}  // namespace ccr::sim
