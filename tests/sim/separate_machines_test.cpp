// A replica that dies in a rack of separate machines, whose links, disks and etcd have moments of delay (L1).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

// The guest writes about 12 MB/s.
class SteppingAsideInARack : public DiskScenario {
 protected:
  SteppingAsideInARack()
      : DiskScenario({.hosts = 4, .request_gap = 4ms, .sync_time = 1ms, .event_bytes = 12 * kKiB}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    standby->machine.distance = 500us;
    cluster.holder(Role::kPrimary)->guest()->doom();  // the next term has seen no quicker round trip
    step_until([&] { return is_released_in(2); });
    world.run_for(1500ms);
  }
  int64_t ms_lost_to_death_of(Host* host) {
    cluster.longest_wait = {};
    cluster.power_off(host->machine);
    world.run_for(700ms);
    return cluster.longest_wait / 1ms;
  }
  const Follower& follower(Role role) { return *leader().replicas().find(cluster.holder(role)->id()); }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SteppingAsideInARack, testing::Range<uint64_t>(0, 2));

TEST_P(SteppingAsideInARack, AStallThatTwoSwapsWouldOutlastIsSatOut) {
  standby->machine.pause();
  const Follower& late = follower(Role::kStandby);
  step_until([&] { return late.is_overdue; });
  EXPECT_GE((primary->machine.clock() - late.lateness.when_it_reaches(0ns)) / 1ms, 40);
}

TEST_P(SteppingAsideInARack, ADeathJustAfterABurstThatUsedUpItsCreditIsNot) {
  cluster.shape.credit.bytes_per_second = 9'000'000;
  world.run_for(100ms);
  ASSERT_TRUE(follower(Role::kStandby).has_short_link(world.now()));
  cluster.shape.credit = {};
  EXPECT_LT(ms_lost_to_death_of(standby), 150);  // its window is allowed 65 ms to cross
}

TEST_P(SteppingAsideInARack, NorIsOneThatTwentyPrimariesAskEtcdAbout) {
  cluster.etcd.slowness = 20ms;
  EXPECT_LT(ms_lost_to_death_of(standby), 100);
}

TEST_P(SteppingAsideInARack, NorIsOneInASurgeThatLeavesThePrimaryShortOfCores) {
  leader().contention().on_cores(true, true, primary->machine.clock());
  EXPECT_LT(ms_lost_to_death_of(standby), 80);
}

TEST_P(SteppingAsideInARack, ADiskThatOftenStallsEarnsItsHostOnlySoMuchTime) {
  for (Duration stall = 5ms; stall < 100ms; stall += stall / 8) {
    ++witness->disk_stalls;
    world.run_for(stall);
    --witness->disk_stalls;
    world.run_for(50ms);
  }
  ASSERT_GT(follower(Role::kWitness).lateness.threshold(), 150ms);
  EXPECT_LT(ms_lost_to_death_of(witness), 260);
}

// Bug 431.
TEST_P(SteppingAsideInARack, AMachineThatStopsReceivingFirstIsSoonLeftToo) {
  primary->machine.cut_off.insert(&standby->machine);
  step_until([&] { return follower(Role::kStandby).waits_for_delivery(); });
  EXPECT_LT(ms_lost_to_death_of(standby), 110);
}

}  // namespace
}  // namespace ccr::sim
