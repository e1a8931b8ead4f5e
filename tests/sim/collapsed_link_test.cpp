// A link that shrinks at a stroke to a twentieth of what its guest writes (L6).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

// Even seeds take the standby's link, and odd ones the far witness's.
class CollapsedLink : public DiskScenario {
 protected:
  static constexpr uint64_t kRate = 200'000;

  CollapsedLink()
      : DiskScenario({.hosts = 4,
                      .request_gap = 4ms,
                      .sync_time = 300us,
                      .event_bytes = 4 * kKiB,
                      .ring_events = 4096}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    world.run_for(500ms);
    machine = &cluster.holder(role)->machine();
    id = cluster.holder(role)->id();
  }
  uint64_t lacked_bytes() {
    return leader().log().bytes_between(leader().replicas().find(id)->held(), leader().log().last().index);
  }

  const Role role = GetParam() % 2 == 0 ? Role::kStandby : Role::kWitness;
  Machine* machine = nullptr;
  CopyId id = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, CollapsedLink, testing::Range<uint64_t>(0, 6));

TEST_P(CollapsedLink, TheGuestIsSlowedAndNobodyStepsAside) {
  const uint64_t version = record().version;
  machine->in.bytes_per_second = kRate;
  world.run_for(3s);
  EXPECT_EQ(record().version, version);
  EXPECT_LT(lacked_bytes(), kRate);
  expect_service();
}

// Bug 47. Without etcd, no reply goes past the silent standby.
TEST_P(CollapsedLink, GatewaysThatWaitTakeLittleOfALink) {
  cluster.trading = false;
  for (Host& host : cluster.hosts) cut(host.machine, cluster.etcd.machine);
  standby->machine.pause();
  Machine& waiter = cluster.gateway_machines.front();
  Gateway& gateway = *cluster.gateway_on(waiter);
  gateway.handle([&] { gateway.send_burst(1); });
  waiter.in.bytes_per_second = 3000;
  EXPECT_FALSE(cluster.run_until([&] { return waiter.in.delay() > 500ms; }, 4s));
  EXPECT_FALSE(cluster.all_answered());
}

TEST_P(CollapsedLink, OneThatIsCutOneWayIsStillLeft) {
  primary->machine.cut_off.insert(machine);
  world.run_for(1s);
  EXPECT_FALSE(record().has_replica(id));
  EXPECT_LT(cluster.longest_wait, kDropReplicaAfter + kLease);
}

// Bug 311.
TEST_P(CollapsedLink, ABacklogOfInputDoesNotOutrunOneThatHasSteppedAside) {
  machine->pause();
  step_until([&] { return record().has_laggard(id); });
  machine->in.bytes_per_second = kRate;
  machine->resume();
  world.run_for(500ms);
  const uint64_t lacked = lacked_bytes();
  Gateway& gateway = *cluster.gateway_on(cluster.gateway_machines.front());
  gateway.handle([&] { gateway.send_burst(1000); });
  world.run_for(100ms);
  ASSERT_TRUE(record().has_laggard(id));
  // A real guest would take all that is in its ring between two pauses.
  EXPECT_LT(cluster.holder(Role::kPrimary)->guest()->waiting_events(), 100);
  world.run_for(2s);
  EXPECT_LT(lacked_bytes(), lacked);
}

TEST_P(CollapsedLink, OneThatReturnsFromALongStallSlowsTheGuestAtOnce) {
  machine->pause();
  world.run_for(700ms);
  machine->in.bytes_per_second = 4 * kRate;
  machine->resume();
  const uint64_t lacked = lacked_bytes();
  world.run_for(1500ms);
  EXPECT_LT(lacked_bytes(), lacked + kMiB);
}

}  // namespace
}  // namespace ccr::sim
