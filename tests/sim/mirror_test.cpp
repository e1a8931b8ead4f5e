// Named failures of a bridge, whose mirror on the standby's disk then stands in (R12).
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class Mirroring : public Scenario {
 protected:
  explicit Mirroring(const Shape& shape = {.hosts = 3}) : Scenario(shape) {}

  // As with a large guest, no resync ends in time to shorten a pause.
  void SetUp() override {
    Scenario::SetUp();
    usual_transfer_time_ =
        std::exchange(cluster.shape.transfer_time, 10000h);  // each draws a time below this
  }
  void TearDown() override {
    cluster.shape.transfer_time = usual_transfer_time_;
    for (Host& host : cluster.hosts) {
      host.disk_full = false;
      host.disk_stalls = 0;
    }
    restart_all();
    cluster.trading = false;
    expect_back_unaided();
    world.run_for(10s);
    for (const Host& host : cluster.hosts) EXPECT_EQ(count_bridges(host), 0);
  }

  static ptrdiff_t count_bridges(const Host& host) {
    return std::ranges::count_if(
        host.disks, [](const auto& disk) { return disk->facts().bridge_base && !disk->facts().destroyed; });
  }
  bool is_bridged_on(const Host* host) const {
    return record().bridge && record().bridge->log.host == host->machine.name();
  }
  void lose_witness() {
    cluster.power_off(witness->machine);
    world.run_for(2s);
    EXPECT_TRUE(is_bridged_on(primary));
  }
  void expect_short_pause_and_bridge_on(const Host* host) {
    world.run_for(2s);
    expect_service();
    EXPECT_TRUE(is_bridged_on(host));
    EXPECT_LT(cluster.longest_wait, 700ms);
  }
  void go_on_with_mirror() {
    lose_witness();
    primary->disk_full = true;
    expect_short_pause_and_bridge_on(standby);
  }
  void expect_holding(std::string_view reason) {
    world.run_for(1s);
    const Time last_reply = cluster.last_reply;
    world.run_for(1s);
    EXPECT_EQ(cluster.last_reply, last_reply);
    EXPECT_NE(status().reason.find(reason), std::string::npos) << status().reason;
  }
  void let_resyncs_end() { cluster.shape.transfer_time = usual_transfer_time_; }

 private:
  Duration usual_transfer_time_{};
};

INSTANTIATE_TEST_SUITE_P(Seeds, Mirroring, kScenarioSeeds);

TEST_P(Mirroring, ItStandsInForABridgeWhoseDiskFills) {
  go_on_with_mirror();
  EXPECT_NE(status().reason.find("a bridge on the standby's disk"), std::string::npos) << status().reason;
}

TEST_P(Mirroring, ItStandsInForABridgeWhoseDiskStalls) {
  lose_witness();
  ++primary->disk_stalls;
  expect_short_pause_and_bridge_on(standby);
}

TEST_P(Mirroring, ItStandsInForABridgeThatNeverOpens) {
  ++primary->disk_stalls;
  cluster.power_off(witness->machine);
  expect_short_pause_and_bridge_on(standby);
}

TEST_P(Mirroring, ItNeedsNothingFromThePrimarysDisk) {
  go_on_with_mirror();
  for (Host* host : {primary, standby}) cluster.power_off(host->machine);
  for (const std::shared_ptr<Disk>& disk : primary->disks) disk->facts().destroyed = true;
}

TEST_P(Mirroring, ItOutlivesACrashOfTheGuest) {
  go_on_with_mirror();
  cluster.holder(Role::kPrimary)->guest()->doom();
  expect_short_pause_and_bridge_on(standby);
  EXPECT_EQ(record().term, 2);
}

TEST_P(Mirroring, ItOutlivesATakeoverByItsWriter) {
  go_on_with_mirror();
  cluster.kill(primary->machine);
  cluster.start(witness->machine);
  step_until([&] { return record().primary.host == standby->machine.name(); });
  world.run_for(1s);
  EXPECT_TRUE(is_bridged_on(standby));
}

TEST_P(Mirroring, AStallOfItsDiskCostsOneShortPause) {
  lose_witness();
  ++standby->disk_stalls;
  expect_short_pause_and_bridge_on(primary);
  --standby->disk_stalls;
  primary->disk_full = true;
  expect_short_pause_and_bridge_on(standby);
}

TEST_P(Mirroring, ABridgeThatHasRecoveredStandsInForIt) {
  lose_witness();
  ++primary->disk_stalls;
  expect_short_pause_and_bridge_on(standby);
  --primary->disk_stalls;
  standby->disk_full = true;
  expect_short_pause_and_bridge_on(primary);
}

TEST_P(Mirroring, APrimaryWithoutEtcdGivesWayToItOnceItsWriterHasRestarted) {
  go_on_with_mirror();
  cluster.start(witness->machine);
  witness->takes_witnesses = false;
  cut(primary->machine, cluster.etcd.machine);
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  let_resyncs_end();
  world.run_for(10s);
  expect_service();
  EXPECT_GT(record().term, 1);
  primary->machine.cut_off.clear();
  cluster.etcd.machine.cut_off.clear();
  witness->takes_witnesses = true;
}

TEST_P(Mirroring, OutputIsHeldIfItFailsToo) {
  go_on_with_mirror();
  standby->disk_full = true;
  expect_holding("no disk can keep replies");
}

TEST_P(Mirroring, AStandbyThatKeepsNoneWaitsForAWholeWitness) {
  standby->keeps_mirrors = false;
  let_resyncs_end();
  lose_witness();
  EXPECT_EQ(count_bridges(*standby), 0);
  primary->disk_full = true;
  world.run_for(1s);
  expect_service();
  ASSERT_NE(cluster.holder(Role::kWitness), nullptr);
  EXPECT_EQ(&cluster.holder(Role::kWitness)->host(), standby);
}

TEST_P(Mirroring, AStandbyThatHasAppliedPastTheBaseKeepsNone) {
  standby->keeps_mirrors = false;  // as if the first requests were lost
  lose_witness();
  standby->keeps_mirrors = true;
  world.run_for(1s);
  primary->disk_full = true;
  expect_holding("no disk can keep replies");
  EXPECT_EQ(count_bridges(*standby), 0);
}

TEST_P(Mirroring, ItGoesOnceAWitnessIsRecorded) {
  let_resyncs_end();
  lose_witness();
  EXPECT_EQ(count_bridges(*standby), 1);
  cluster.start(witness->machine);
  expect_protected();
  world.run_for(100ms);
  EXPECT_EQ(count_bridges(*standby), 0);
}

TEST_P(Mirroring, ItGoesOnceItsRestartedWriterIsReplaced) {
  let_resyncs_end();
  lose_witness();
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  world.run_for(15s);
  EXPECT_EQ(record().term, 1);
  EXPECT_EQ(count_bridges(*standby), 0);
}

class BoundedBridge : public Mirroring {
 protected:
  BoundedBridge() : Mirroring({.hosts = 3, .bridge_limit_bytes = kMiB}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, BoundedBridge, kScenarioSeeds);

TEST_P(BoundedBridge, PastItsBoundOutputIsHeldUntilAWitnessIsFilled) {
  lose_witness();
  const auto has_passed = [&] { return status().reason.find("it grew too long") != std::string::npos; };
  ASSERT_TRUE(cluster.run_until(has_passed, 20s));
  expect_holding("no disk can keep replies");
  EXPECT_TRUE(record().bridge);
  let_resyncs_end();
  for (const Follower& follower : cluster.holder(Role::kPrimary)->primary()->replicas().followers()) {
    if (!follower.recorded) cluster.find(follower.member().id)->kill();  // the resync that would never end
  }
  expect_service();
  EXPECT_FALSE(record().bridge);
}

}  // namespace
}  // namespace ccr::sim
