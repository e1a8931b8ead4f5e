// Upgrades (R14), with a fault at each moment of one.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

constexpr uint64_t kMoments = 40;

class Upgrade : public Scenario {
 protected:
  void begin(bool in_place = GetParam() >= kMoments) {
    Copy& old = *cluster.holder(Role::kPrimary);
    old.handle([&] { old.upgrade(in_place); });
  }
  // The seeds divide an upgrade's time among them.
  void run_part_of_one() {
    begin();
    world.run_for(GetParam() % kMoments * 4ms);
  }
  bool is_upgraded() const { return record().spec.program_hash.ends_with('+'); }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Upgrade, testing::Range<uint64_t>(0, 2 * kMoments));

TEST_P(Upgrade, ReplacesEveryCopyAndTheOldOnesGo) {
  const Record before = record();
  for (int tries = 0; !is_upgraded() && tries < 3; ++tries) {  // one may be ended before its swap
    begin();
    world.run_for(1s);
  }
  ASSERT_TRUE(is_upgraded());
  EXPECT_EQ(record().successions, before.successions + 1);
  expect_back_unaided();
  EXPECT_LT(cluster.longest_wait, 400ms);
  world.run_for(10s);
  for (const Member& old : before.members()) EXPECT_EQ(cluster.find(old.id), nullptr) << old.host;
}

// A laggard that rejoins makes the frozen primary close an epoch, which the heirs lack.
TEST_P(Upgrade, HasNoNoteOrFloorBeyondItsCheckpoint) {
  Copy& old = *cluster.holder(Role::kPrimary);
  witness->machine.pause();
  world.run_for(700ms);
  old.handle([&] {
    ASSERT_TRUE(old.node().begin_succession(record().successions_barred));
    old.node().succession()->freeze();
  });
  world.run_for(20ms);
  const Result<Checkpoint> frozen = old.node().frozen_checkpoint();
  ASSERT_TRUE(frozen);
  witness->machine.resume();
  world.run_for(1s);
  ASSERT_GT(old.primary()->log().last().index, frozen->position.index);
  EXPECT_LE(record().floor, frozen->position.mark());
  for (const Host* host : cluster.all_hosts()) EXPECT_LE(host->notary.entry.note, frozen->position.mark());
}

TEST_P(Upgrade, InPlaceWaitsUntilEveryHeirHoldsItsLastEntry) {
  begin(true);
  world.run_for(25ms);
  ++witness->disk_stalls;
  world.run_for(1s);
  EXPECT_FALSE(is_upgraded());
  --witness->disk_stalls;
  expect_back_unaided();
}

TEST_P(Upgrade, EndsAtOnceIfAnotherWorkloadHasItsAddress) {
  cluster.etcd.has_rival_claim = true;
  begin();
  world.run_for(3s);
  EXPECT_FALSE(is_upgraded());
  EXPECT_LE(cluster.etcd.refused_swaps, 1);
  expect_back_unaided();
  EXPECT_LT(cluster.longest_wait, 1s);
}

TEST_P(Upgrade, ThatItsCommandHasBarredNeverLands) {
  begin();
  Record barred = descended_from(record(), record());
  ++barred.successions_barred;
  cluster.etcd.put(barred);
  world.run_for(5s);
  EXPECT_FALSE(is_upgraded());
  expect_back_unaided();
}

TEST_P(Upgrade, ThatFollowsABarredOneAtOnceLands) {
  Record barred = descended_from(record(), record());
  ++barred.successions_barred;
  cluster.etcd.put(barred);
  begin();
  world.run_for(5s);
  EXPECT_TRUE(is_upgraded());
}

TEST_P(Upgrade, DoesNotSettleADifferenceThatIsFoundMeanwhile) {
  begin();
  Record disputed = descended_from(record(), record());
  disputed.dispute.open = true;
  cluster.etcd.put(disputed);
  world.run_for(5s);
  EXPECT_FALSE(is_upgraded());
  expect_service();
}

TEST_P(Upgrade, NorOneThatItsCommandHadNotSeen) {
  Record disputed = descended_from(record(), record());
  disputed.dispute.open = true;
  cluster.etcd.put(disputed);
  Copy& old = *cluster.holder(Role::kPrimary);
  old.handle([&] { old.node().refresh(); });
  step_until([&] { return old.node().record().dispute.open; });
  begin();
  world.run_for(5s);
  EXPECT_FALSE(is_upgraded());
  expect_service();
}

TEST_P(Upgrade, NorOneThatEtcdHasNotTakenYet) {
  Copy& old = *cluster.holder(Role::kPrimary);
  Node& node = old.node();
  old.handle([&] {
    ASSERT_TRUE(node.begin_succession(record().successions_barred));
    old.primary()->on_compared(1, {{record().replicas.at(0).id, 2}, {record().replicas.at(1).id, 2}});
    node.tick(primary->machine.clock());
    ASSERT_FALSE(node.record().dispute.open);
    EXPECT_TRUE(node.succession()->failure().ends_with("its copies differ"));
  });
}

TEST_P(Upgrade, ThatIsGivenUpLeavesTheGuestFrozenWhileItsImageIsSaved) {
  Copy& old = *cluster.holder(Role::kPrimary);
  Node& node = old.node();
  old.handle([&] {
    ASSERT_TRUE(node.begin_succession(record().successions_barred));
    node.succession()->freeze();
    node.succession()->set_saving(true);
    node.succession()->give_up("a new copy failed");
  });
  world.run_for(100ms);
  EXPECT_TRUE(old.primary()->guest_must_pause(primary->machine.clock()));
  old.handle([&] { node.succession()->set_saving(false); });
  expect_service();
}

// The call that says so is withdrawn if the copy is stuck at that moment.
TEST_P(Upgrade, ItsEndThawsAGuestThatWasNotToldOfTheSaversEnd) {
  Copy& old = *cluster.holder(Role::kPrimary);
  Node& node = old.node();
  old.handle([&] {
    ASSERT_TRUE(node.begin_succession(record().successions_barred));
    node.succession()->freeze();
    node.succession()->set_saving(true);
  });
  world.run_for(100ms);
  old.handle([&] { node.end_succession(); });
  expect_service();
}

TEST_P(Upgrade, ThePrimaryMayDie) {
  run_part_of_one();
  cluster.power_off(primary->machine);
  expect_back_unaided();
  EXPECT_LT(cluster.longest_wait, 1s);
}

TEST_P(Upgrade, TheStandbyMayDie) {
  run_part_of_one();
  cluster.power_off(standby->machine);
  expect_back_unaided();
}

TEST_P(Upgrade, TheWitnessMayDie) {
  run_part_of_one();
  cluster.power_off(witness->machine);
  expect_back_unaided();
}

TEST_P(Upgrade, AllHostsMayLosePower) {
  run_part_of_one();
  restart_all();
  expect_back_unaided();
}

TEST_P(Upgrade, ItsSwapMayApplyLongAfterItWasGivenUp) {
  run_part_of_one();
  cluster.etcd.machine.pause();
  world.run_for(world.random.between(100ms, 6s));
  cluster.etcd.machine.resume();
  world.run_for(5s);
  expect_back_unaided();
}

}  // namespace
}  // namespace ccr::sim
