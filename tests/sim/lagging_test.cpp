// Named failures of replicas that lag (L1 to L6).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

// Even seeds make the standby late, and odd ones the far witness.
class Lagging : public DiskScenario {
 protected:
  explicit Lagging(const Shape& shape = {.hosts = 3}) : DiskScenario(shape) {}

  void SetUp() override {
    DiskScenario::SetUp();
    late = &cluster.holder(role)->host();
    laggard = cluster.holder(role)->id();
  }
  void stall(Host* host, Duration time) {
    host->machine.pause();
    world.run_for(time);
    host->machine.resume();
  }
  // With no restore, and no resync of the far witness.
  void expect_takeover_by_standby() {
    const CopyId successor = role == Role::kStandby ? laggard : cluster.holder(Role::kStandby)->id();
    const CopyId far = role == Role::kWitness ? laggard : witness_on(witness);
    stall_transfers();
    GetParam() % 4 < 2 ? cluster.kill(primary->machine) : cluster.power_off(primary->machine);
    late->machine.resume();
    EXPECT_TRUE(cluster.run_until([&] { return is_released_in(2); }, kRestoreAfter));
    EXPECT_EQ(record().primary.id, successor);
    EXPECT_EQ(witness_on(witness), far);
    expect_service();
    for (Host& host : cluster.hosts) host.machine.cut_off.clear();
    expect_to_outlive_a_power_cut();
  }

  const Role role = GetParam() % 2 == 0 ? Role::kStandby : Role::kWitness;
  Host* late = nullptr;
  CopyId laggard = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Lagging, testing::Range<uint64_t>(0, 2 * scenario_seeds()));

TEST_P(Lagging, AReplicaStepsAsideAndIsReported) {
  late->machine.pause();
  expect_pause_under(600ms);
  EXPECT_TRUE(record().has_laggard(laggard));
  EXPECT_EQ(status().state, Status::State::kUnprotected);
  EXPECT_THAT(status().reason, HasSubstr(late->machine.name() + " lags: it stopped answering"));
  const std::vector<Laggard> laggards = leader().replicas().laggards(primary->machine.clock());
  ASSERT_EQ(laggards.size(), 1);
  EXPECT_GT(laggards.front().bytes, 0);
  EXPECT_GT(laggards.front().age, 1s);
  EXPECT_FALSE(leader().switch_over(primary->machine.clock()));
}

TEST_P(Lagging, ARestartedWitnessGetsOnlyWhatItMissedAndAStandbyAll) {
  cluster.kill(late->machine);
  world.run_for(world.random.between(0s, 15s));
  cluster.start(late->machine);
  world.run_for(100ms);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 900ms));
  EXPECT_EQ(record().has_replica(laggard), role == Role::kWitness);
  const std::string resync = fmt::format("resyncing a new {} {}", name_of(role), late->machine.name());
  EXPECT_EQ(count_events(resync), role == Role::kWitness ? 0 : 1);
  EXPECT_LT(cluster.longest_wait / 1ms, 100);
}

TEST_P(Lagging, APrimaryThatHasJustGoneDeafToEtcdLeavesNobodyOut) {
  late->machine.pause();
  world.run_for(50ms);
  Copy& copy = *cluster.holder(Role::kPrimary);
  copy.handle([&] { copy.node().refresh(); });
  world.run_for(50ms);
  cluster.etcd.machine.cut_off.insert(&primary->machine);
  world.run_for(700ms);
  EXPECT_TRUE(cluster.etcd.state().record.has_replica(laggard));
}

TEST_P(Lagging, ItAppliesOnlyWhatIsReleased) {
  for (int relapses = 0; relapses < 4; ++relapses) {
    step_until([&] { return record().has_replica(laggard); });
    stall(late, 700ms);
  }
  ++primary->disk_stalls;
  if (late != witness) ++witness->disk_stalls;
  world.run_for(400ms);
  ASSERT_TRUE(record().has_laggard(laggard));
  const Holding& holding =
      cluster.find(laggard)->node().replica()->holding().value();  // NOLINT(*-optional-access)
  EXPECT_GT(holding.log.last().index, leader().released());
  EXPECT_LE(holding.applied, leader().released());
}

TEST_P(Lagging, OneThatFlapsWaitsEverLongerToRejoin) {
  for (int stalls = 0; stalls < 30; ++stalls, world.run_for(700ms)) stall(late, 700ms);
  EXPECT_LE(count_events(" lags: "), 5);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 5s));
}

TEST_P(Lagging, BothRemoteReplicasMayBeLateInTurn) {
  stall_transfers();
  Host* const other = late == standby ? witness : standby;
  for (Host* host : {late, other, late, other}) stall(host, world.random.between(1s, 2s));
  expect_protected();
  EXPECT_LT(cluster.longest_wait / 1ms, 700);
  EXPECT_EQ(record().term, 1);
}

TEST_P(Lagging, ButOneOnAnotherHostStaysInSync) {
  late->machine.pause();
  world.run_for(1s);
  Host* const other = late == standby ? witness : standby;
  other->machine.pause();
  expect_no_reply_for(3s);
  EXPECT_FALSE(lags(other));
  late->machine.resume();
  expect_service();
  EXPECT_TRUE(lags(other));
  EXPECT_TRUE(record().has_replica(laggard));
}

TEST_P(Lagging, TheStandbyTakesOverWhileOneLags) {
  late->machine.pause();
  cut(late->machine, primary->machine);
  world.run_for(3s);
  expect_takeover_by_standby();
}

TEST_P(Lagging, AndWhileOneStepsAside) {
  late->machine.pause();
  cut(late->machine, primary->machine);
  step_until([&] { return leader().replicas().find(laggard)->leaving; });
  world.run_for(world.random.between(0ms, 8ms));
  expect_takeover_by_standby();
}

TEST_P(Lagging, AndWhileOneRejoins) {
  stall(late, 1s);
  step_until([&] { return leader().replicas().find(laggard)->barrier != 0; });
  world.run_for(world.random.between(0ms, 10ms));
  expect_takeover_by_standby();
}

TEST_P(Lagging, ALaggardAloneNeverServes) {
  late->machine.pause();
  cut(late->machine, primary->machine);
  world.run_for(2s);
  for (Host& host : cluster.hosts) {
    if (&host != late) cluster.power_off(host.machine);
  }
  late->machine.resume();
  expect_no_reply_for(10s);
  EXPECT_EQ(record().term, 1);
  for (Host& host : cluster.hosts) host.machine.cut_off.clear();
  start_all();
  expect_back_unaided();
}

TEST_P(Lagging, OneThatIsCutOffDeposesNobody) {
  late->machine.pause();
  cut(late->machine, primary->machine);
  world.run_for(1s);
  late->machine.resume();
  world.run_for(5s);
  expect_pause_under(600ms);
  EXPECT_EQ(record().term, 1);
}

TEST_P(Lagging, ItOutlastsACrashOfTheGuest) {
  late->machine.pause();
  world.run_for(1s);
  cluster.holder(Role::kPrimary)->guest()->doom();
  world.run_for(1s);
  late->machine.resume();
  expect_protected();
  EXPECT_EQ(record().term, 2);
  EXPECT_EQ(count_events("resyncing"), 0);
}

TEST_P(Lagging, AWitnessThatIsBehindAfterARestoreGetsOnlyEntries) {
  ++witness->disk_stalls;
  step_until([&] { return cluster.find(witness_on(primary))->facts().held.index > leader().released() + 1; });
  expect_to_outlive_a_power_cut();
  EXPECT_EQ(count_events("it is too old"), 0);
}

class Relaying : public DiskScenario {
 protected:
  void SetUp() override {
    DiskScenario::SetUp();
    successor = cluster.holder(Role::kStandby);
    cut(standby->machine, primary->machine);
    world.run_for(2s);
    ASSERT_TRUE(lags(standby));
  }
  void await_relay() {
    step_until(
        [&, before = successor->facts().held.index] { return successor->facts().held.index > before; });
  }

  Copy* successor = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Relaying, kScenarioSeeds);

TEST_P(Relaying, TheSwapWaitsUntilTheStandbyHasAll) {
  standby->machine.entry_time = 5ms;
  const Index needed = cluster.find(witness_on(witness))->facts().held.index;
  cluster.kill(primary->machine);
  step_until([&] { return cluster.etcd.state().record.term == 2; });
  EXPECT_EQ(cluster.etcd.state().record.primary.id, successor->id());
  EXPECT_GE(successor->facts().held.index, needed);
  standby->machine.entry_time = {};
  expect_service();
}

TEST_P(Relaying, ARestoreFollowsIfTheStandbyFails) {
  cluster.kill(primary->machine);
  await_relay();
  world.run_for(world.random.between(0ms, 5ms));
  cluster.kill(standby->machine);
  cluster.start(standby->machine);
  expect_service();
}

TEST_P(Relaying, TheOldPrimaryReleasesNothingOnceTheSwapIsMade) {
  cut(witness->machine, primary->machine);
  await_relay();
  for (Host* host : cluster.all_hosts()) host->disk_stalls += host == primary || host == witness ? 0 : 1;
  step_until([&] { return cluster.etcd.state().record.term == 2; });
  cut(primary->machine, cluster.etcd.machine);
  witness->machine.cut_off.clear();
  primary->machine.cut_off.erase(&witness->machine);
  expect_no_reply_for(3s);
  mend_disks();
  expect_service();
}

class LaggingWithASpare : public Lagging {
 protected:
  LaggingWithASpare() : Lagging({.hosts = 4}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingWithASpare, kScenarioSeeds);

TEST_P(LaggingWithASpare, AStallOfASecondCostsNoResync) {
  stall(late, 1s);
  EXPECT_TRUE(record().has_laggard(laggard));
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 500ms));
  EXPECT_TRUE(record().has_replica(laggard));
  EXPECT_EQ(count_events("resyncing"), 0);
}

TEST_P(LaggingWithASpare, NorDoesAWitnessThatRestartsAtOnce) {
  cluster.kill(witness->machine);
  world.run_for(150ms);
  cluster.start(witness->machine);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_protected(); }, 900ms));
  EXPECT_EQ(count_events("resyncing"), 0);
}

TEST_P(LaggingWithASpare, OneThatStaysAwayIsReplaced) {
  const bool is_killed = GetParam() % 4 < 2;
  is_killed ? cluster.kill(late->machine) : late->machine.pause();
  const auto is_replaced = [&] { return !record().names(laggard) && cluster.is_protected(); };
  EXPECT_TRUE(cluster.run_until(is_replaced, is_killed ? 600ms : 1700ms));
  is_killed ? cluster.start(late->machine) : late->machine.resume();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find(laggard) == nullptr; }, 15s));
}

TEST_P(LaggingWithASpare, OneThatReturnsEndsTheResyncOfItsSuccessor) {
  stall_transfers();
  stall(late, 3s);
  ASSERT_TRUE(leader().replicas().is_resyncing());
  expect_protected();
  EXPECT_FALSE(leader().replicas().is_resyncing());
}

TEST_P(LaggingWithASpare, OneThatFlapsIsReplaced) {
  for (int stalls = 0; stalls < 15; ++stalls, world.run_for(700ms)) stall(late, 700ms);
  EXPECT_FALSE(record().names(laggard));
  EXPECT_TRUE(cluster.is_protected());
}

// Its host has no stall to report.
TEST_P(LaggingWithASpare, SoIsOneWhoseLinkFlaps) {
  for (int cuts = 0; cuts < 15; ++cuts, world.run_for(700ms)) {
    primary->machine.cut_off.insert(&late->machine);
    world.run_for(700ms);
    primary->machine.cut_off.clear();
  }
  EXPECT_FALSE(record().names(laggard));
  EXPECT_TRUE(cluster.is_protected());
}

// The guest writes about 20 MB/s, and is not paced.
class LaggingUnderLoad : public Lagging {
 protected:
  LaggingUnderLoad() : Lagging({.hosts = 3, .request_gap = 10ms, .ballast = 48 * kKiB}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingUnderLoad, testing::Range<uint64_t>(0, 2));

TEST_P(LaggingUnderLoad, ItCatchesUpFromBeyondAFullLog) {
  late->machine.pause();
  const auto lacks_much = [&] {
    const std::vector<Laggard> laggards = leader().replicas().laggards(primary->machine.clock());
    return !laggards.empty() && laggards.front().bytes > 2 * kMaxLogBytes;
  };
  ASSERT_TRUE(cluster.run_until(lacks_much, 10s));
  cluster.longest_wait = {};
  late->machine.resume();
  expect_protected();
  EXPECT_EQ(count_events("resyncing"), 0);
  EXPECT_LT(cluster.longest_wait / 1ms, 100);
}

TEST_P(LaggingUnderLoad, PastTheHostsSpareMemoryItIsFilledAfresh) {
  late->machine.pause();
  world.run_for(700ms);
  cluster.longest_wait = {};
  ASSERT_TRUE(cluster.run_until([&] { return !record().names(laggard); }, 10s));
  EXPECT_EQ(count_events("it lacks more than the primary can keep"), 1);
  EXPECT_EQ(leader().log().base().index, leader().log().retired());
  late->machine.resume();
  expect_protected();
  EXPECT_LT(cluster.longest_wait / 1ms, 100);
}

TEST_P(LaggingUnderLoad, SoItIsAfterATakeoverIfTheOtherReplicaHadNone) {
  for (Host* host : {standby, witness}) host->spare_bytes = 0;
  late->machine.pause();
  cut(late->machine, primary->machine);
  world.run_for(1s);
  ASSERT_TRUE(record().has_laggard(laggard));
  cluster.kill(primary->machine);
  late->machine.resume();
  expect_service();
  EXPECT_FALSE(record().names(laggard));
}

TEST_P(LaggingUnderLoad, AGuestThatCannotBeThrottledDoesNotOutrunItForLong) {
  primary->spare_bytes = kMaxRetainedBytes;
  late->machine.entry_time = 4ms;
  stall(late, 1s);
  ASSERT_TRUE(record().has_laggard(laggard));
  EXPECT_TRUE(cluster.run_until([&] { return record().is_full(); }, 15s));
  EXPECT_EQ(count_events("it does not catch up"), 1);
}

// The primary's log fills while its swap is unanswered, and must still have all that the new replica lacks.
TEST_P(LaggingUnderLoad, OneThatFailsAsItIsRecordedCanLagAgain) {
  stall(late, 700ms);
  step_until([&] { return leader().replicas().find(laggard)->proposed; });
  cluster.etcd.machine.cut_off.insert(&primary->machine);
  for (Host* host : {standby, witness}) host->machine.pause();
  world.run_for(4s);
  cluster.etcd.machine.cut_off.clear();
  world.run_for(3s);
  (late == standby ? witness : standby)->machine.resume();
  EXPECT_TRUE(cluster.run_until([&] { return record().has_laggard(laggard); }, 1s));
  late->machine.resume();
  expect_protected();
  EXPECT_EQ(count_events("resyncing"), 0);
}

// The guest is paced, and would write about 2 MB/s.
class LaggingOnAShortLink : public Lagging {
 protected:
  explicit LaggingOnAShortLink(size_t event_bytes = 2 * kKiB)
      : Lagging({.hosts = 3, .request_gap = 4ms, .event_bytes = event_bytes}) {}

  void expect_a_laggard_to_rejoin_at(uint64_t bytes_per_second) {
    late->machine.in.bytes_per_second = bytes_per_second;
    late->machine.pause();
    step_until([&] { return record().has_laggard(laggard); });
    stall(late, 500ms);
    const auto has_rejoined = [&] {
      require(leader().replicas().find(laggard) != nullptr, "the laggard was dropped");
      // Once it is awaited, a reply waits for a window to cross the link, as it does in sync.
      EXPECT_LT((world.now() - cluster.last_reply) / 1ms,
                leader().replicas().find(laggard)->awaited() ? 500 : 200);
      return record().has_replica(laggard);
    };
    EXPECT_TRUE(cluster.run_until(has_rejoined, 20s));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingOnAShortLink, testing::Range<uint64_t>(0, 4));

TEST_P(LaggingOnAShortLink, TheGuestIsThrottledAndNobodyLags) {
  late->machine.in.bytes_per_second = 1'000'000;
  world.run_for(5s);
  EXPECT_EQ(count_events(" lags: "), 0);
  EXPECT_THAT(cluster.holder(Role::kPrimary)->throttled(), HasSubstr(late->machine.name()));
}

TEST_P(LaggingOnAShortLink, TheGuestDoesNotOutrunALaggard) { expect_a_laggard_to_rejoin_at(1'000'000); }

// It is short, but does not count as slow.
class LaggingOnAFasterLink : public LaggingOnAShortLink {
 protected:
  LaggingOnAFasterLink() : LaggingOnAShortLink(12 * kKiB) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingOnAFasterLink, testing::Range<uint64_t>(0, 2));

TEST_P(LaggingOnAFasterLink, NorDoesItThere) { expect_a_laggard_to_rejoin_at(6'000'000); }

}  // namespace
}  // namespace ccr::sim
