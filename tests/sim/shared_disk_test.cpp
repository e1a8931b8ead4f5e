// Two of three hosts turn out to keep their folders on one disk (W6).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class SharedDisk : public DiskScenario {
 protected:
  SharedDisk() : DiskScenario({.hosts = 3, .notaries = 9}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    seat_notaries_apart();
  }
  void share(const Host* one, const Host* other) {
    cluster.shared_disks = {{{one->machine.name(), other->machine.name()}}, true};
  }
  bool has_log(const Host* host) {
    return !cluster.observer.stopgap_on(host->machine.name()).entries.empty();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedDisk, kScenarioSeeds);

TEST_P(SharedDisk, TheSecondWitnessLeavesTheFarOnesDiskForGood) {
  share(primary, witness);
  expect_protected();
  world.run_for(30s);
  EXPECT_NE(witness_on(standby), 0);
  EXPECT_NE(witness_on(witness), 0);
  EXPECT_EQ(count_events("resyncing"), 1);
}

TEST_P(SharedDisk, WithNoRoomElsewhereRepliesFlowUnprotected) {
  standby->has_room_for_witness = false;
  share(primary, witness);
  expect_pause_under(100ms);
  EXPECT_EQ(status().state, Status::State::kUnprotected);
  EXPECT_THAT(status().reason, HasSubstr("share a disk"));
}

TEST_P(SharedDisk, NoLogCountsOnTheLastWitnesssDisk) {
  share(primary, standby);
  stall_transfers();
  cluster.power_off(witness->machine);
  expect_holding("a second disk");
}

TEST_P(SharedDisk, TheLogGoesOnTheOtherDisk) {
  share(primary, witness);
  standby->has_room_for_witness = primary->has_room_for_witness = false;
  cluster.find(witness_on(primary))->kill();
  expect_pause_under(700ms);
  EXPECT_TRUE(has_log(standby));
  EXPECT_FALSE(has_log(primary));
}

TEST_P(SharedDisk, IfItIsTheOnlyOneNothingChanges) {
  cluster.shared_disks = {{{primary->machine.name(), standby->machine.name(), witness->machine.name()}}};
  expect_protected();
  stall_transfers();
  cluster.power_off(witness->machine);
  expect_pause_under(700ms);
}

}  // namespace
}  // namespace ccr::sim
