// Two of three hosts turn out to keep their folders on one disk (W6).
#include "tests/sim/disk_scenario.h"
#include "tests/sim/run.h"

namespace ccr::sim {
namespace {

class SharedDisk : public DiskScenario {
 protected:
  explicit SharedDisk(size_t hosts = 3) : DiskScenario({.hosts = hosts, .notaries = 9}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    seat_notaries_apart();
  }
  void share(const Host* one, const Host* other) {
    cluster.share_disks({{{one->machine.name(), other->machine.name()}}, true});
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

TEST_P(SharedDisk, WithNoRoomElsewhereRepliesWait) {
  standby->has_room_for_witness = false;
  step_until(
      [&] { return leader().log().last_epoch_end(leader().log().last().index) > leader().released(); });
  share(primary, witness);
  expect_holding("shares its disk with");
  mend_disks();
  expect_back_unaided();
}

TEST_P(SharedDisk, NoLogStandsInForAWitnessThatWasOnTheSameDisk) {
  standby->has_room_for_witness = false;
  share(primary, witness);
  cluster.kill(primary->machine);
  world.run_for(2s);
  expect_holding("a second disk");
  mend_disks();
  expect_service();
}

// The dead standby stays in the record, since no swap can have a floor. It is not what replies wait for.
TEST_P(SharedDisk, ARestoreOnOneDiskNamesThatAndGoesOnOnceAnotherHasRoom) {
  cut_power();
  share(primary, witness);
  cluster.wipe(*standby);
  standby->has_room_for_witness = false;
  start_all();
  world.run_for(10s);
  expect_holding("waiting for a second disk, since witness");
  mend_disks();
  expect_back_unaided();
}

TEST_P(SharedDisk, WhileTheOnlyOtherDiskIsAwayRepliesWait) {
  share(primary, standby);
  cluster.power_off(witness->machine);
  world.run_for(15s);
  expect_holding(fmt::format("shares its disk with {}", standby->machine.name()));
  EXPECT_EQ(count_events("resync"), 0);
  cluster.start(witness->machine);
  expect_back_unaided();
}

TEST_P(SharedDisk, NoLogCountsOnTheLastWitnesssDisk) {
  share(primary, standby);
  stall_transfers();
  cluster.power_off(witness->machine);
  expect_holding("a second disk");
}

TEST_P(SharedDisk, TheLogGoesOnTheOtherDisk) {
  share(primary, witness);
  expect_protected();
  cluster.longest_wait = {};
  standby->has_room_for_witness = primary->has_room_for_witness = false;
  cluster.find(witness_on(standby))->kill();
  expect_pause_under(700ms);
  EXPECT_TRUE(has_log(standby));
  EXPECT_FALSE(has_log(primary));
}

TEST_P(SharedDisk, IfItIsTheOnlyOneNothingChanges) {
  cluster.share_disks({{{primary->machine.name(), standby->machine.name(), witness->machine.name()}}});
  expect_protected();
  stall_transfers();
  cluster.power_off(witness->machine);
  expect_pause_under(700ms);
}

class SharedDiskOfFour : public SharedDisk {
 protected:
  SharedDiskOfFour() : SharedDisk(4) {}

  Host& spare() {
    return *std::ranges::find_if(cluster.hosts, [&](const Host& host) {
      return &host != primary && &host != standby && &host != witness;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedDiskOfFour, kScenarioSeeds);

TEST_P(SharedDiskOfFour, AFillThatTurnsOutToBeOnTheLastWitnesssDiskIsGivenUp) {
  stall_transfers();
  cluster.power_off(witness->machine);
  step_until([&] { return count_events("resyncing a new witness " + spare().machine.name()) > 0; });
  resume_transfers();
  share(primary, &spare());
  EXPECT_TRUE(cluster.run_until([&] { return witness_on(standby) != 0; }, 10s));
  EXPECT_EQ(count_events("the other witness is on that disk"), 1);
  expect_pause_under(700ms);
}

// No swap can be made while the standby is paused, so a recruit and a laggard become ready for the same one.
TEST_P(SharedDiskOfFour, OfTwoThatJoinAtOnceOnOneDiskOnlyOneStays) {
  share(witness, &spare());
  standby->has_room_for_witness = spare().has_room_for_witness = false;
  cluster.shape.transfer_time = 20ms;
  ++witness->disk_stalls;
  step_until([&] { return lags(witness); });
  ++primary->disk_stalls;
  world.run_for(700ms);
  standby->machine.pause();
  spare().has_room_for_witness = true;
  step_until([&] { return count_events("resyncing a new witness " + spare().machine.name()) > 0; });
  --witness->disk_stalls;
  world.run_for(100ms);
  standby->machine.resume();
  for (int step = 0; step < 500; ++step, world.run_for(1ms))
    ASSERT_TRUE(witness_on(witness) == 0 || witness_on(&spare()) == 0);
  expect_service();
}

class SharedDiskStorm : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedDiskStorm, kScenarioSeeds);

TEST_P(SharedDiskStorm, NoReplyEverRestsOnOneDisk) {
  constexpr uint64_t kRunsEach = 10;
  for (uint64_t run = 0; run < kRunsEach; ++run)
    EXPECT_NO_THROW(run_on_shared_disks(GetParam() * kRunsEach + run, scenario_trace())) << "run " << run;
}

}  // namespace
}  // namespace ccr::sim
