// `protected` means that any one host may die (R9). Where it does not hold, a copy moves, and where nobody is
// served, the primary gives way (R4).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class Unfit : public DiskScenario {
 protected:
  explicit Unfit(const Shape& shape = {.hosts = 5, .notaries = 10}) : DiskScenario(shape) {}

  void SetUp() override {
    DiskScenario::SetUp();
    seat_notaries_apart();
  }
  void share(const Host* one, const Host* other) {
    cluster.share_disks({{{one->machine.name(), other->machine.name()}}, true});
  }
  void expect_unprotected(std::string_view reason) {
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_protected(); }, 8s, 1ms));
    EXPECT_THAT(leaders_status().reason, HasSubstr(reason));
  }
  // No fill ends in time to help.
  void expect_any_death_to_cost_little(Duration until_protected = 10s) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, until_protected));
    EXPECT_EQ(leaders_status().state, Status::State::kProtected);
    EXPECT_LT(cluster.longest_wait, 700ms);
    stall_transfers();
    cluster.power_off(cluster.host_named(world.random.pick(members = record().members()).host).machine);
    expect_pause_under(1s);
  }

  std::vector<Member> members;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Unfit, kScenarioSeeds);

TEST_P(Unfit, AStandbyLeavesAWitnesssDisk) {
  share(standby, GetParam() % 2 == 0 ? witness : primary);
  expect_unprotected("its other copies share a disk");
  expect_any_death_to_cost_little();
}

TEST_P(Unfit, ItIsNotMovedBackThere) {
  share(standby, witness);
  expect_unprotected("its other copies share a disk");
  expect_protected();
  EXPECT_FALSE(leader().replicas().replace(Role::kStandby, standby->machine.name()));
}

TEST_P(Unfit, AStandbyLeavesAFullOrSlowDisk) {
  GetParam() % 2 == 0 ? void(standby->disk_full = true) : void(standby->machine.disk_time = 600ms);
  expect_unprotected("cannot keep a stopgap log");
  expect_any_death_to_cost_little();
}

TEST_P(Unfit, AStandbyWhoseSwapWasThePrimarysLastActTakesOverAtOnce) {
  const CopyId old = record().replica(Role::kStandby)->id;
  cluster.kill(standby->machine);
  step_until([&] { return !record().names(old) && record().replica(Role::kStandby) != nullptr; });
  cluster.power_off(primary->machine);
  expect_pause_under(600ms);
}

TEST_P(Unfit, AShortStallMovesNothing) {
  ++standby->disk_stalls;
  world.run_for(3s);
  --standby->disk_stalls;
  world.run_for(30s);
  EXPECT_EQ(count_events("resyncing"), 0);
}

TEST_P(Unfit, IfEveryDiskIsUnfitItMovesSeldom) {
  for (Host& host : cluster.hosts) host.disk_full = &host != primary && &host != witness;
  world.run_for(3min);
  EXPECT_LE(count_events("resyncing"), 10);
  EXPECT_LT(cluster.longest_wait, 700ms);
}

TEST_P(Unfit, OneOfTwoHostsThatAreCutFromEachOtherIsLeft) {
  cut(standby->machine, witness->machine);
  expect_unprotected("cannot reach the witness");
  expect_any_death_to_cost_little(30s);
}

TEST_P(Unfit, APrimaryThatLacksEtcdSaysSoAndHandsOver) {
  cut(primary->machine, cluster.etcd.machine);
  expect_unprotected("the primary cannot use etcd");
  EXPECT_TRUE(cluster.run_until([&] { return is_released_in(2); }, 20s));
  EXPECT_LT(cluster.longest_wait, 300ms);
}

TEST_P(Unfit, AnOutageOfEtcdMovesNothing) {
  cluster.trading = GetParam() % 2 == 0;
  world.run_for(5s);
  cluster.power_off(cluster.etcd.machine);
  world.run_for(1min);
  cluster.start(cluster.etcd.machine);
  expect_protected();
  EXPECT_EQ(record().term, 1);
  EXPECT_EQ(count_events("resyncing") + count_events("hands over"), 0);
}

class ThreeHosts : public Unfit {
 protected:
  ThreeHosts() : Unfit({.hosts = 3, .notaries = 8}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, ThreeHosts, kScenarioSeeds);

TEST_P(ThreeHosts, TwoDisksAreNoProtection) {
  share(standby, GetParam() % 2 == 0 ? witness : primary);
  world.run_for(3s);
  EXPECT_EQ(leaders_status().state, Status::State::kUnprotected);
  EXPECT_THAT(leaders_status().reason, testing::EndsWith(std::string(kNoThirdDiskReason)));
  EXPECT_TRUE(leaders_status().in_sync);
  expect_pause_under(100ms);
}

TEST_P(ThreeHosts, GatewaysThatReachOnlyTheWitnessAreServedThere) {
  for (Machine& gateway : cluster.gateway_machines) {
    for (Host* host : {primary, standby}) cut(gateway, host->machine);
  }
  expect_service();
  EXPECT_EQ(record().primary.host, witness->machine.name());
  EXPECT_EQ(cluster.resets, 0);
  const Term term = record().term;
  world.run_for(20s);
  EXPECT_EQ(record().term, term);
}

class SlowDisk : public ThreeHosts {
 protected:
  void expect_late_replies() {
    const Duration flush = GetParam() % 2 == 0 ? 600ms : 3s;
    for (Host* host : slow) host->machine.disk_time = flush;
    if (dying != nullptr) cluster.power_off(dying->machine);
    world.run_for(1min);
    expect_reply_within(5 * flush);
    EXPECT_LT(cluster.longest_wait / 1ms, (8 * flush + 3s) / 1ms);
    EXPECT_EQ(cluster.resets, 0);
  }

  std::vector<Host*> slow;
  Host* dying = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowDisk, kScenarioSeeds);

TEST_P(SlowDisk, OfASuccessor) {
  slow = {standby};
  dying = primary;
  expect_late_replies();
}

TEST_P(SlowDisk, OfTheStandbyBesideTheHomeWitness) {
  slow = {standby};
  dying = witness;
  expect_late_replies();
}

TEST_P(SlowDisk, OfTheLastWitness) {
  slow = {witness};
  dying = primary;
  expect_late_replies();
}

TEST_P(SlowDisk, OfBothWitnesses) {
  slow = {primary, witness};
  expect_late_replies();
}

TEST_P(SlowDisk, OfEveryHost) {
  slow = {primary, standby, witness};
  expect_late_replies();
}

TEST_P(SlowDisk, OfEveryHostThatIsLeft) {
  slow = {standby, witness};
  dying = primary;
  expect_late_replies();
}

class CrashLoop : public DiskScenario {};

INSTANTIATE_TEST_SUITE_P(Seeds, CrashLoop, kScenarioSeeds);

TEST_P(CrashLoop, CostsEtcdFourSwapsASecond) {
  const auto swaps_in = [&](Duration time) {
    const uint64_t before = record().version;
    for (const Time end = world.now() + time; world.now() < end; world.run_for(5ms)) {
      Copy* copy = cluster.holder(Role::kPrimary);
      const Time now = primary->machine.clock();
      if (is_released_in(record().term) && !leader().guest_must_pause(now) &&
          leader().log().last().ends_epoch != 0)
        copy->handle([&] { leader().on_crash({.reason = "killed", .was_killed = true}, now); });
    }
    return record().version - before;
  };
  EXPECT_GT(swaps_in(10s), 100);
  EXPECT_LT(swaps_in(20s), 100);
  expect_back_unaided();
}

class Hole : public Unfit {
 protected:
  Hole() : Unfit({.hosts = 5, .notaries = 10, .event_bytes = 2 * kKiB}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, Hole, kScenarioSeeds);

TEST_P(Hole, APrimaryWhoseLargePacketsAreLostGivesWay) {
  primary->machine.largest_message = 1400;
  world.run_for(20s);
  expect_pause_under(4s);
  EXPECT_EQ(record().term, 2);
  EXPECT_EQ(cluster.resets, 0);
}

}  // namespace
}  // namespace ccr::sim
