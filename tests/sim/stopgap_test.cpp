// Power cuts that take their time and cost a disk, and the stopgap logs that make up for it (W6).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class Stopgaps : public DiskScenario {
 protected:
  explicit Stopgaps(size_t hosts = 3) : DiskScenario({.hosts = hosts, .notaries = 9, .request_gap = 15ms}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    seat_notaries_apart();
  }
  void serve_without(Host* host) {
    cluster.power_off(host->machine);
    ASSERT_TRUE(cluster.run_until([&] { return witness_on(host) == 0; }, 10s, 1ms));
    expect_service();
  }
  void lose_power_and_the_disk_of(Host* host) {
    cut_power();
    cluster.wipe(*host);
    expect_back_without_force();
  }
  void expect_back_without_force() {
    resume_transfers();
    mend_disks();
    start_all();
    world.run_for(4s);
    EXPECT_TRUE(recover(cluster, false));
    expect_back_unaided();
  }
  void expect_no_reply_on_one_witness() {
    world.run_for(100ms);
    ASSERT_TRUE(cluster.run_until([&, since = world.now()] { return cluster.last_reply > since; }, 20s, 1ms));
    EXPECT_EQ(record().witnesses().size(), 2);
  }
  void leave_only_the_far_disk() {
    stall_transfers();
    primary->disk_full = standby->disk_full = true;
    expect_holding("");
  }
  bool has_log(const Host* host) {
    return !cluster.observer.stopgap_on(host->machine.name()).entries.empty();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Stopgaps, kScenarioSeeds);

TEST_P(Stopgaps, ATakeoversFloorIsOnTwoDisks) {
  ++primary->disk_stalls;
  const Facts& home = cluster.observer.facts(witness_on(primary));
  step_until([&] { return cluster.holder(Role::kStandby)->facts().held.epoch > home.held.epoch; });
  world.run_for(3ms);
  if (GetParam() % 2 == 0) ++standby->disk_stalls;
  cluster.kill(primary->machine);
  step_until([&] { return record().term > 1; });
  if (record().witnesses().size() == 1) return lose_power_and_the_disk_of(witness);
  cut_power();
  cluster.wipe(*witness);
  mend_disks();
  start_all();
  expect_back_unaided();
}

TEST_P(Stopgaps, TheFarWitnessGoesDarkFirstAndTheHomeDiskIsLost) {
  stall_transfers();
  serve_without(witness);
  lose_power_and_the_disk_of(primary);
}

TEST_P(Stopgaps, ThePrimaryGoesDarkFirstAndTheFarDiskIsLost) {
  stall_transfers();
  if (GetParam() % 2 == 0) {
    cluster.kill(primary->machine);
    world.run_for(20ms);
  }
  serve_without(primary);
  lose_power_and_the_disk_of(witness);
}

TEST_P(Stopgaps, TheHomeWitnessLagsAndTheFarDiskIsLost) {
  stall_transfers();
  ++primary->disk_stalls;
  step_until([&] { return lags(primary); });
  expect_service();
  lose_power_and_the_disk_of(witness);
}

TEST_P(Stopgaps, TheLastWitnessGoesBackAndEtcdMayBeLostToo) {
  stall_transfers();
  cluster.back_up(*primary);
  serve_without(witness);
  cut_power();
  cluster.roll_back(*primary);
  if (GetParam() % 2 == 0) cluster.etcd.lose_everything();
  expect_back_without_force();
}

TEST_P(Stopgaps, TheLastWitnesssHostNeverReturns) {
  stall_transfers();
  serve_without(witness);
  cut_power();
  resume_transfers();
  for (Host* host : cluster.all_hosts()) {
    if (host != primary && host != standby) cluster.start(host->machine);
  }
  world.run_for(1s);
  EXPECT_FALSE(recover(cluster, false));
  cluster.start(standby->machine);
  EXPECT_TRUE(recover(cluster, false));
  expect_service();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Stopgaps, LogsOfSeveralTermsAddUp) {
  stall_transfers();
  serve_without(witness);
  cluster.holder(Role::kPrimary)->guest()->doom();
  step_until([&] { return is_released_in(2); });
  expect_service();
  lose_power_and_the_disk_of(primary);
}

TEST_P(Stopgaps, RepliesWaitForTheLogAndSoDoesTheFloor) {
  stall_transfers();
  ++standby->disk_stalls;
  cluster.power_off(witness->machine);
  expect_no_reply_for(400ms);
  EXPECT_TRUE(lags(witness));
  lose_power_and_the_disk_of(primary);
}

TEST_P(Stopgaps, ADiskThatFailsIsNoExcuse) {
  stall_transfers();
  GetParam() % 2 == 0 ? void(standby->disk_full = true) : void(++standby->disk_stalls);
  cluster.power_off(witness->machine);
  expect_holding("waiting for a second disk");
  EXPECT_EQ(count_events("cannot keep a stopgap log"), GetParam() % 2 == 0 ? 1 : 0);
  mend_disks();
  resume_transfers();
  start_all();
  expect_protected();
  world.run_for(4s);
  stall_transfers();
  serve_without(witness);
  lose_power_and_the_disk_of(primary);
}

TEST_P(Stopgaps, AShortStallOfThePrimarysDiskIsNoExcuseWhileTheStandbyLags) {
  stall_transfers();
  standby->machine.pause();
  step_until([&] { return lags(standby); });
  ++primary->disk_stalls;
  expect_no_reply_for(400ms);
  --primary->disk_stalls;
  expect_service();
  cut_power();
  cluster.wipe(*witness);
  expect_to_outlive_a_power_cut();
}

TEST_P(Stopgaps, ALogCatchesUpOnceItsDiskWorksAgain) {
  stall_transfers();
  GetParam() % 2 == 0 ? void(standby->disk_full = true) : void(++standby->disk_stalls);
  cluster.power_off(witness->machine);
  if (GetParam() % 4 < 2) cluster.holder(Role::kPrimary)->guest()->doom();
  expect_no_reply_for(2s);
  mend_disks();
  expect_reply_within(300ms);  // a log is tried again every 250 ms
  world.run_for(100ms);        // for the requests that waited
  cluster.longest_wait = {};
  expect_pause_under(100ms);
  lose_power_and_the_disk_of(primary);
}

TEST_P(Stopgaps, ASuccessorWaitsForASecondDiskToo) {
  leave_only_the_far_disk();
  GetParam() % 2 == 0 ? cluster.kill(primary->machine) : cut_power();
  resume_transfers();
  start_all();
  expect_no_reply_for(8s);
  EXPECT_GT(count_events("became primary"), 0);
  mend_disks();
  expect_protected();
}

// A primary of 0.5.0 may have released its last entries from that disk alone.
TEST_P(Stopgaps, NoLogJoinsALoneWitnessThatHasRestarted) {
  standby->has_room_for_witness = false;
  serve_without(witness);
  cut_power();
  start_all();
  cluster.power_off(witness->machine);
  expect_no_reply_for(10s);
  start_all();
  expect_service();
}

TEST_P(Stopgaps, ARecruitBesideTheLastWitnessIsNoSecondDisk) {
  standby->has_room_for_witness = false;
  primary->disk_full = true;
  expect_pause_under(700ms);
  ++witness->disk_stalls;
  world.run_for(50ms);  // only an entry shows a stall
  standby->disk_full = true;
  step_until([&] { return leader().replicas().is_resyncing(); });
  mend_disks();
  expect_protected();
}

TEST_P(Stopgaps, AStandbyThatHasJustJoinedCanKeepOneAsThePrimary) {
  const CopyId old = record().replica(Role::kStandby)->id;
  cluster.shape.request_gap = 2ms;
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  step_until([&] { return !record().names(old) && record().replica(Role::kStandby) != nullptr; });
  stall_transfers();
  serve_without(primary);
}

TEST_P(Stopgaps, ANewStandbyLacksTheEntriesSoRepliesWaitForASecondWitness) {
  cluster.power_off(witness->machine);
  expect_service();
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  expect_no_reply_on_one_witness();
}

TEST_P(Stopgaps, TheyWaitForGoodIfNoDiskHasRoomForOne) {
  standby->has_room_for_witness = false;
  cluster.power_off(witness->machine);
  expect_service();
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  expect_no_reply_for(10s);
  standby->has_room_for_witness = true;
  expect_no_reply_on_one_witness();
}

TEST_P(Stopgaps, AForcedRecoveryServesOnlyOnceItsImageIsOnTwoDisks) {
  cut_power();
  for (Host& host : cluster.notary_hosts) cluster.wipe(host);
  start_all();
  world.run_for(1s);
  ASSERT_TRUE(recover(cluster, true));
  expect_no_reply_on_one_witness();
}

TEST_P(Stopgaps, ALogOutlastsAForcedRecoveryThatDidNotSeeIt) {
  const bool is_seen = GetParam() % 2 == 0;
  stall_transfers();
  serve_without(witness);
  cut_power();
  cluster.wipe(*primary);
  for (Host& host : cluster.notary_hosts) cluster.wipe(host);
  resume_transfers();
  start_all();
  if (!is_seen) cluster.power_off(standby->machine);
  world.run_for(1s);
  ASSERT_TRUE(recover(cluster, true));
  world.run_for(1s);
  start_all();
  expect_protected();
  world.run_for(5s);
  EXPECT_EQ(has_log(standby), !is_seen);
}

TEST_P(Stopgaps, ALogIsKeptOnlyWhileAWitnessIsMissing) {
  world.run_for(1min);
  EXPECT_FALSE(has_log(primary) || has_log(standby));
  serve_without(witness);
  EXPECT_TRUE(has_log(standby));
  EXPECT_FALSE(has_log(primary));
  start_all();
  world.run_for(70s);
  EXPECT_FALSE(has_log(standby));
}

TEST_P(Stopgaps, ADroppedWitnessStaysWhileAnotherIsFilledBesideIt) {
  standby->has_room_for_witness = false;
  const CopyId old = witness_on(witness);
  serve_without(witness);
  leader().replicas().find(old)->give_up("it lacks too much");
  step_until([&] { return !record().names(old); });
  stall_transfers();
  cluster.start(witness->machine);
  ASSERT_TRUE(cluster.run_until([&] { return count_events("resyncing") > 0; }, 20s));
  world.run_for(5s);
  lose_power_and_the_disk_of(primary);
}

class StopgapsOnFourHosts : public Stopgaps {
 protected:
  StopgapsOnFourHosts() : Stopgaps(4) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, StopgapsOnFourHosts, kScenarioSeeds);

TEST_P(StopgapsOnFourHosts, IfNoDiskCanLogRepliesWaitOnlyForAFill) {
  GetParam() % 2 == 0 ? void(standby->disk_full = true) : void(++standby->disk_stalls);
  GetParam() % 4 < 2 ? cluster.power_off(witness->machine) : void(primary->disk_full = true);
  expect_no_reply_on_one_witness();
  EXPECT_LT(cluster.longest_wait, 1500ms);
}

TEST_P(StopgapsOnFourHosts, ARestoredPrimaryKeepsOneAndNeedsNoResyncToServe) {
  for (Host& host : cluster.hosts) host.has_room_for_witness = false;
  cluster.power_off(standby->machine);
  serve_without(primary);
  lose_power_and_the_disk_of(witness);
}

}  // namespace
}  // namespace ccr::sim
