// Named failures that leave a primary with no witness, and no host whose role it is to take one (R12).
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class AnyDisk : public DiskScenario {
 protected:
  explicit AnyDisk(Duration request_gap = Shape().request_gap, size_t ballast = 0)
      : DiskScenario({.hosts = 4, .notaries = 9, .request_gap = request_gap, .ballast = ballast}) {}

  void SetUp() override {
    DiskScenario::SetUp();
    seat_notaries_apart();
    for (Host& host : cluster.hosts) {
      host.takes_witnesses = false;
      if (&host != primary && &host != standby && &host != witness) spare = &host;
    }
  }
  void TearDown() override { expect_to_outlive_a_power_cut(); }

  void fill_disks() {
    for (Host& host : cluster.hosts) host.disk_full = true;
  }
  void expect_witness_on(const Host* host) {
    ASSERT_NO_FATAL_FAILURE(expect_service());
    EXPECT_NE(witness_on(host), 0);
  }
  void expect_use_of_the_standbys_disk() {
    ASSERT_NO_FATAL_FAILURE(expect_service());
    const bool has_log = !cluster.observer.stopgap_on(standby->machine.name()).entries.empty();
    EXPECT_TRUE(witness_on(standby) != 0 || (witness_on(spare) != 0 && has_log));
  }
  // No reply comes until then (W6).
  void mend_a_second_disk(Host* host) {
    expect_no_reply_for(3s);
    host->disk_full = false;
    host->disk_stalls = 0;
  }

  Host* spare = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seeds, AnyDisk, testing::Range<uint64_t>(0, 2 * scenario_seeds(), 2));

TEST_P(AnyDisk, TheStandbysDiskStandsInForAFullOne) {
  primary->disk_full = true;
  cluster.power_off(witness->machine);
  expect_use_of_the_standbys_disk();
  EXPECT_LT(cluster.longest_wait, 1s);
}

TEST_P(AnyDisk, AHostWithNoCopyStandsInForBoth) {
  ++primary->disk_stalls;  // only a witness shows a stall
  standby->disk_full = true;
  cluster.kill(witness->machine);
  mend_a_second_disk(standby);
  expect_witness_on(spare);
  EXPECT_LT(cluster.longest_wait, 3s + 1s);
}

TEST_P(AnyDisk, WithNoneOutputIsHeldUntilOneWorks) {
  fill_disks();
  cluster.kill(witness->machine);
  expect_holding("no disk can keep replies");
  primary->disk_full = false;
  mend_a_second_disk(spare);
  expect_witness_on(primary);
}

TEST_P(AnyDisk, TheOldWitnessGoesOnWithoutAResync) {
  const CopyId old = witness_on(witness);
  fill_disks();
  cluster.kill(witness->machine);
  expect_holding("has failed (its process is gone)");
  stall_transfers();
  witness->disk_full = false;
  cluster.start(witness->machine);
  mend_a_second_disk(standby);
  expect_service();
  EXPECT_EQ(witness_on(witness), old);
  EXPECT_EQ(record().term, 1);
}

TEST_P(AnyDisk, AWitnessThatWasFullGoesOnInTheSameTerm) {
  const CopyId old = witness_on(witness);
  stall_transfers();
  fill_disks();
  expect_holding("its disk is full");
  witness->disk_full = false;
  mend_a_second_disk(standby);
  expect_service();
  EXPECT_EQ(witness_on(witness), old);
  EXPECT_EQ(record().term, 1);
}

TEST_P(AnyDisk, ARestoreWaitsForADiskThatIsSlowToTakeItsTerm) {
  const Term term = record().term;
  for (Host* host : {primary, standby}) cluster.kill(host->machine);
  step_until([&] { return record().term > term; });
  ++witness->disk_stalls;
  world.run_for(10s);
  --witness->disk_stalls;
  expect_service();
  EXPECT_EQ(record().term, term + 1);
}

TEST_P(AnyDisk, ThePrimarysDiskGoesOnWhenItAnswersAgain) {
  standby->has_room_for_witness = spare->has_room_for_witness = false;
  cluster.kill(witness->machine);
  world.run_for(1s);
  const Record before = record();
  ++primary->disk_stalls;
  expect_holding("it stopped storing epochs");
  --primary->disk_stalls;
  expect_service();
  EXPECT_EQ(record(), before);
}

TEST_P(AnyDisk, ASuccessorWithAFullDiskUsesAnother) {
  cluster.kill(witness->machine);
  world.run_for(1s);
  fill_disks();
  cluster.kill(primary->machine);
  expect_holding("no host has room for a witness");
  spare->disk_full = false;
  mend_a_second_disk(standby);
  expect_witness_on(spare);
}

TEST_P(AnyDisk, APrimaryThatHasLostBothReplicasUsesItsOwnDiskAgain) {
  fill_disks();
  for (Host* host : {standby, witness}) cluster.kill(host->machine);
  expect_holding("no host has room for a witness");
  primary->disk_full = false;
  mend_a_second_disk(spare);
  expect_witness_on(primary);
}

TEST_P(AnyDisk, ASuccessorUsesItsOwnIfTheOnlyOtherHostsHasStalled) {
  spare->takes_witnesses = true;
  ++spare->disk_stalls;
  for (Host* host : {primary, witness}) cluster.kill(host->machine);
  mend_a_second_disk(spare);
  expect_witness_on(standby);
}

TEST_P(AnyDisk, ADamagedWitnessIsFilledAfresh) {
  spare->disk_full = primary->disk_full = true;
  standby->has_room_for_witness = false;
  Copy& damaged = *cluster.holder(Role::kWitness);
  damaged.handle([&] { damaged.fail_storage("a bit has flipped", Refusal::Damage::kLost); });
  const CopyId id = damaged.id();
  step_until([&] { return !record().has_replica(id); });
  EXPECT_FALSE(record().names(id));
  expect_witness_on(witness);
}

TEST_P(AnyDisk, AFirstStartWaitsForOne) {
  World other(GetParam(), Trace::kNone);
  Cluster fresh(other, {.hosts = 2});
  for (Host& host : fresh.hosts) {
    host.takes_witnesses = false;
    host.disk_full = true;
  }
  const auto has_replied = [&] { return fresh.last_reply != Time(); };
  EXPECT_FALSE(fresh.run_until(has_replied, 3s));
  fresh.hosts[1].disk_full = false;
  EXPECT_FALSE(fresh.run_until(has_replied, 2s));
  fresh.hosts[0].disk_full = false;
  EXPECT_TRUE(fresh.run_until(has_replied, 2s));
}

class AnyDiskUnderLoad : public AnyDisk {
 protected:
  // The requests that clients send without a reply must be enough to fill the log.
  AnyDiskUnderLoad() : AnyDisk(10ms, 768 * kKiB) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, AnyDiskUnderLoad, testing::Range<uint64_t>(0, 1));

TEST_P(AnyDiskUnderLoad, AFullLogDoesNotStopTheResync) {
  fill_disks();
  cluster.power_off(witness->machine);
  expect_holding("no disk can keep replies");
  EXPECT_FALSE(leader().has_room());
  standby->disk_full = false;
  mend_a_second_disk(spare);
  expect_use_of_the_standbys_disk();
}

}  // namespace
}  // namespace ccr::sim
