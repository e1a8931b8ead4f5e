// The planner, for records without notaries, and the choice among copies.
#include "protocol/recovery/plan.h"

#include <gmock/gmock.h>

#include "protocol/replication/handback.h"
#include "tests/base/results.h"

namespace ccr::testing {
namespace {

namespace recovery = protocol::recovery;

using Kind = recovery::Recovery::Kind;
using protocol::Member;
using protocol::Role;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

protocol::Record after_swaps(protocol::Record record, int swaps) {
  for (int swap = 0; swap < swaps; ++swap) record = descended_from(record, record);
  return record;
}

class Recovery : public ::testing::Test {
 protected:
  recovery::CopyAnswer& add(const Member& member, uint64_t index = 100) {
    return evidence.copies.emplace_back(recovery::CopyAnswer{
        .member = member, .record = record, .term = record.term, .index = index, .complete = true});
  }
  Member add_bridge(protocol::CopyId id, uint64_t follows, uint64_t index) {
    recovery::CopyAnswer& bridge = add({id, Role::kWitness, "b", "b:1"}, index);
    bridge.complete = false;
    bridge.follows = follows;
    return bridge.member;
  }
  void add_notes() { evidence.last_records = {{"p", record}, {"s", record}}; }
  void add_all() {
    add(primary).primary = recovery::Service::kReleasing;
    add(standby);
    add(witness);
  }
  // The operator lists every host, and all answer that are not silent.
  recovery::Evidence with_roll() const {
    recovery::Evidence all = evidence;
    all.answered = all.roll = {"b", "p", "s", "w", "x", "y"};
    std::erase_if(all.answered, [&](const std::string& host) { return all.silent.contains(host + ":1"); });
    return all;
  }
  recovery::Recovery plan(bool force = false) const {
    return must(recovery::plan_recovery(with_roll(), force));
  }
  std::string refusal(bool force = false) const {
    return error_of(recovery::plan_recovery(with_roll(), force));
  }

  const Member primary{1, Role::kPrimary, "p", "p:1"};
  const Member standby{2, Role::kStandby, "s", "s:1"};
  const Member witness{3, Role::kWitness, "w", "w:1"};
  protocol::Record record{.version = 10, .term = 4, .primary = primary, .replicas = {standby, witness}};
  recovery::Evidence evidence;
};

TEST_F(Recovery, LeavesARunningWorkloadAloneEvenWithForce) {
  add_all();
  evidence.stored = record;
  evidence.outdated = {"p"};  // no later release runs it
  EXPECT_THAT(refusal(true), HasSubstr("upgrade ccr on p first"));
}

TEST_F(Recovery, NeedsAListOfAllHostsAndAnAnswerFromEach) {
  add_notes();
  add(witness);
  evidence.stored = record;
  EXPECT_THAT(error_of(recovery::plan_recovery(evidence, true)), HasSubstr("--hosts LIST"));
  EXPECT_EQ(plan().kind, Kind::kSafe);
  evidence.last_records["x"] = {.version = 1, .primary = {7, Role::kPrimary, "z", "z:1"}};
  EXPECT_THAT(refusal(), HasSubstr("--hosts leaves out z;"));
  evidence.silent = {"y:1"};
  EXPECT_THAT(refusal(), HasSubstr("it waits for y,"));
  EXPECT_EQ(plan(true).kind, Kind::kForced);
}

TEST_F(Recovery, TheNewRecordCarriesTheHighestNoteOrFloorOfItsGeneration) {
  record.generation = 1;
  add_notes();
  add(witness);
  evidence.stored = record;
  evidence.old_notes = {{"p", {0, 1, 1, 4, 70}}, {"s", {0, 2, 1, 4, 60}}, {"x", {0, 9, 0, 2, 900}}};
  EXPECT_EQ(progress_in(plan().record.floor), 70);
  evidence.floor = 80;
  EXPECT_EQ(progress_in(plan().record.floor), 80);
  evidence.old_notes.insert({"y", {0, 8, 1, 5, 90}});
  EXPECT_THAT(refusal(), HasSubstr("on y has accepted term 5"));
}

TEST_F(Recovery, ACopyFromBeforeAnUpgradeBringsItsOwnProgramBack) {
  record.spec.program_hash = "new";
  evidence.stored = record;
  add({9, Role::kWitness, "w", "w:1"}).spec = protocol::Spec{.program_hash = "old"};
  EXPECT_EQ(plan(true).record.spec.program_hash, "old");
}

TEST_F(Recovery, ForcePrefersTheRealWitnessToTheCopiesOfARehearsal) {
  record.spec.program_hash = "released";
  add({8, Role::kWitness, "w", "w:1"}, 101).spec = protocol::Spec{.program_hash = "rehearsed"};
  add({9, Role::kStandby, "s", "s:1"}).spec = record.spec;
  add(witness).spec = record.spec;
  EXPECT_THAT(plan(true).record.replicas, ElementsAre(witness));
  EXPECT_EQ(plan(true).record.spec, record.spec);
}

TEST_F(Recovery, ForcePrefersALongerCopyToOneWithNewerSettings) {
  const protocol::Spec before_set = record.spec;
  record.spec.hang_limit_ns *= 2;
  add(witness, 100).spec = before_set;
  add({8, Role::kWitness, "x", "x:1"}, 50).spec = record.spec;
  EXPECT_THAT(plan(true).record.replicas, ElementsAre(witness));
  EXPECT_EQ(plan(true).record.spec, record.spec);
}

TEST_F(Recovery, ForceLaysNoBridgeOnTheCopyOfARehearsal) {
  add({8, Role::kWitness, "w", "w:1"}, 50).spec = record.spec;
  add_bridge(4, 40, 90);
  evidence.copies[1].spec = record.spec;
  EXPECT_TRUE(plan(true).record.bridge);
  ++evidence.copies[0].spec->conversion;
  EXPECT_FALSE(plan(true).record.bridge);
}

TEST_F(Recovery, ForceGivesUpOnlyTheCopiesThatItCouldCompare) {
  evidence.stored = record;
  add({4, Role::kWitness, "x", "x:1"}, 90);
  add({5, Role::kWitness, "y", "y:1"}, 80);
  add({6, Role::kWitness, "z", "z:1"}, 70).complete = false;  // its disk has failed
  add_bridge(7, 10, 20);
  add_bridge(8, 150, 200);  // its witness is away
  EXPECT_THAT(plan(true).record.outdone, ElementsAre(4, 5, 7));
}

TEST_F(Recovery, Bug6601AFillThatEndedAheadOfItsLogTakesNoBridge) {
  evidence.stored = record;
  const Member old = add({4, Role::kWitness, "x", "x:1"}, 50).member;
  recovery::CopyAnswer& unfinished = add({5, Role::kWitness, "y", "y:1"}, 100);
  unfinished.complete = false;
  unfinished.complete_at = 120;
  add_bridge(6, 80, 120);
  EXPECT_THAT(plan(true).record.replicas, ElementsAre(old));
}

TEST_F(Recovery, KnowsOfATimersHaltThatEtcdHasForgotten) {
  const protocol::Record old = record;
  record.version += 3;
  record.crash = {.count = 2, .term = record.term, .in_timer = true};
  record.halted = describe_halt(record.crash, record.spec);
  add(witness);
  EXPECT_TRUE(recovery::was_stopped_by_timer(recovery::find_last_record(evidence).record));
  evidence.stored = old;
  EXPECT_TRUE(recovery::was_stopped_by_timer(recovery::find_last_record(evidence).record));
  evidence.stored = objection(record, old);
  EXPECT_TRUE(recovery::was_stopped_by_timer(recovery::find_last_record(evidence).record));
  evidence.stored = plan(true).record;
  EXPECT_FALSE(recovery::was_stopped_by_timer(recovery::find_last_record(evidence).record));
}

TEST_F(Recovery, HostsThatKnowNothingDoNotProveThatAWorkloadHasStopped) {
  evidence.stored = record;
  evidence.predates_restore = true;
  EXPECT_FALSE(recovery::has_no_unknown_primary(evidence));
  add(witness);  // which it may have left behind
  EXPECT_FALSE(recovery::has_no_unknown_primary(evidence));
  evidence.last_records = {{"p", record}, {"s", record}};
  EXPECT_TRUE(recovery::has_no_unknown_primary(evidence));
}

TEST_F(Recovery, AnUnseenSwapIsAForkOnlyIfItNamedAnotherWitness) {
  add_all();
  const protocol::Record recovered = plan().record;
  const protocol::Record later = descended_from(recovered, recovered);
  protocol::Record unseen = descended_from(record, record);
  unseen.replicas = {witness};
  EXPECT_FALSE(objection(unseen, later));
  unseen.replicas = {standby};
  unseen.bridge = {{4, Role::kWitness, "p", "p:1"}, witness};
  EXPECT_FALSE(objection(unseen, later));
  unseen.bridge.reset();
  unseen.replicas = {{5, Role::kWitness, "x", "x:1"}};
  EXPECT_TRUE(objection(unseen, recovered));
  EXPECT_TRUE(objection(unseen, later));
  EXPECT_FALSE(objection(record, later));
}

TEST_F(Recovery, AForkOutlastsTheDigestsAndFurtherRecoveries) {
  add_all();
  const protocol::Record last = record;
  const protocol::Record harmless = descended_from(last, last);
  protocol::Record unseen = harmless;
  unseen.replicas = {{5, Role::kWitness, "x", "x:1"}};
  const protocol::Record further = after_swaps(unseen, 5);
  const protocol::Record recovered = plan().record;
  const protocol::Record descendant = after_swaps(recovered, 1);
  protocol::Record stripped = descendant;  // as a host of 0.3.2 reports it
  stripped.ancestors.clear();
  stripped.recoveries.clear();

  record = after_swaps(recovered, 100);
  const protocol::Record much_later = record;
  evidence.copies.clear();
  add_all();
  for (const protocol::Record& stored : {much_later, plan().record}) {
    for (const protocol::Record& fork : {unseen, further}) EXPECT_TRUE(objection(fork, stored));
    for (const protocol::Record& stale : {last, harmless, recovered, descendant, stripped, much_later})
      EXPECT_FALSE(objection(stale, stored)) << stale.version;
  }

  record = unseen;
  add(unseen.replicas[0]);
  EXPECT_THAT(refusal(), HasSubstr("gone two ways"));
  const protocol::Record chosen = must(recovery::plan_recovery(with_roll(), true, "x")).record;
  EXPECT_EQ(chosen.replicas, unseen.replicas);
  EXPECT_FALSE(objection(much_later, chosen));
  EXPECT_FALSE(objection(unseen, must(recovery::plan_recovery(with_roll(), true, "w")).record));
}

TEST_F(Recovery, ClearingAHaltDoesNotGrowTheRecord) {
  add_notes();
  record.halted = "its timer crashes the guest";
  evidence.stored = record;
  add(witness);
  EXPECT_TRUE(plan().record.recoveries.empty());
}

TEST_F(Recovery, Bug237AForkIsNotForgottenOnceTheRecordHasNotaries) {
  add_all();
  protocol::Record unseen = descended_from(record, record);
  unseen.replicas = {{5, Role::kWitness, "x", "x:1"}};
  const protocol::Record recovered = record = plan().record;
  record.notaries = {{"w", "w:1", 1, 1}};
  record = after_swaps(descended_from(recovered, record), 100);
  evidence = {.stored = record, .notaries = {{record.notaries[0], {record, true}}}};
  add(witness);
  EXPECT_EQ(plan().kind, Kind::kSafe);
  evidence.stored = unseen;
  EXPECT_THAT(refusal(), HasSubstr("gone two ways"));
  evidence.stored = record;
  add(unseen.replicas[0]).record = unseen;
  EXPECT_THAT(refusal(), HasSubstr("gone two ways"));
}

TEST_F(Recovery, RebuildsALostRecordWithoutResettingClients) {
  add_all();
  const recovery::Recovery recovery = plan(true);
  EXPECT_EQ(recovery.kind, Kind::kSafe);
  EXPECT_THAT(recovery.record.replicas, ElementsAre(standby, witness));
  EXPECT_EQ(recovery.record.primary.id, 0);
  EXPECT_EQ(recovery.record.generation, 0);
  EXPECT_GT(recovery.record.term, record.term + 1);
  EXPECT_GT(recovery.record.version, record.version + 1);
}

TEST_F(Recovery, NeitherABackupNorAStaleCopyBringsBackARemovedReplica) {
  evidence.stored = record;
  add(standby, 50);
  record.version = 11;
  record.replicas = {witness};
  add(primary).primary = recovery::Service::kReleasing;
  add(witness);
  EXPECT_THAT(plan().record.replicas, ElementsAre(witness));
}

TEST_F(Recovery, ABridgeCountsOnlyWithItsWitness) {
  record.replicas = {standby};
  record.bridge = {{4, Role::kWitness, "p", "p:1"}, witness};
  evidence.stored = record;
  add_notes();
  add(record.bridge->log).complete = false;
  EXPECT_THAT(refusal(true), HasSubstr("no running host has a whole copy"));
  add(witness, 50);
  EXPECT_EQ(plan().kind, Kind::kSafe);
  EXPECT_EQ(plan().record.bridge, record.bridge);

  evidence.copies[0].problem = protocol::kHandbackFailed;
  EXPECT_THAT(plan(true).record.replicas, ElementsAre(witness));
  EXPECT_FALSE(plan(true).record.bridge);
}

TEST_F(Recovery, ARecordWithOnlyABridgeIsTheLastIfItsHostStillHasItsNote) {
  record.primary = {};
  record.replicas.clear();
  record.bridge = {{4, Role::kWitness, "b", "b:1"}, witness};
  add_bridge(4, 40, 90);
  add(witness, 50);
  EXPECT_THAT(refusal(), HasSubstr("the bridge on b may have gone on"));
  evidence.last_records["b"] = record;
  EXPECT_EQ(plan().kind, Kind::kSafe);
}

TEST_F(Recovery, ALiveStandbySpeaksForTheNoteBesideItsMirror) {
  record.replicas = {standby};
  record.bridge = {{4, Role::kWitness, "s", "s:1"}, witness};
  add(primary);
  add(standby);
  add(witness, 50);
  EXPECT_THAT(plan().record.replicas, ElementsAre(standby));
}

TEST_F(Recovery, ABridgeThatIsPassedOverIsNamedWithItsProblem) {
  record.replicas = {standby};
  record.bridge = {{4, Role::kWitness, "b", "b:1"}, witness};
  evidence.stored = record;
  add_bridge(4, 40, 90);
  evidence.copies[0].problem = std::string(protocol::kHandbackFailed) + "no room";
  const auto names_it = HasSubstr("the bridge on b may hold later replies, and is passed over (cannot hand");
  EXPECT_THAT(refusal(true), names_it);
  add(witness, 50);
  EXPECT_THAT(refusal(), names_it);
  EXPECT_THAT(plan(true).doubt, names_it);
}

TEST_F(Recovery, ForceTakesAMirrorThatTheRecordDoesNotName) {
  add_notes();
  record.replicas = {standby};
  record.bridge = {{4, Role::kWitness, "p", "p:1"}, witness};
  evidence.stored = record;
  add(witness, 50).term += 2;  // by a handback that never ended
  const Member mirror = add_bridge(5, 40, 90);
  add_bridge(6, 51, 200);  // which leaves a gap
  EXPECT_THAT(refusal(), HasSubstr("--force"));
  EXPECT_EQ(plan(true).record.bridge, protocol::Bridge(mirror, witness));
  EXPECT_TRUE(plan(true).record.replicas.empty());

  evidence.copies[1].problem = protocol::kHandbackFailed;
  EXPECT_THAT(plan(true).record.replicas, ElementsAre(witness));
}

TEST_F(Recovery, ForceTakesTheLongestBridgeAfterAStaleOneWasHandedBack) {
  record.replicas = {witness};
  record.distrusted = witness.id;
  evidence.stored = record;
  add(witness, 60).term += 2;
  add_bridge(4, 40, 60);
  const Member longest = add_bridge(5, 40, 90);
  add_bridge(6, 40, 89);
  EXPECT_EQ(plan(true).record.bridge, protocol::Bridge(longest, witness));
}

TEST_F(Recovery, ForcePrefersAWitnessOfALaterTermToAnOldBridge) {
  add(witness, 60).term += 1;
  add_bridge(4, 40, 90);
  EXPECT_THAT(plan(true).record.replicas, ElementsAre(witness));
  EXPECT_FALSE(plan(true).record.bridge);
}

TEST_F(Recovery, AMissingMemberMayHaveMovedOn) {
  add(standby, 50);
  add(witness, 70);
  EXPECT_THAT(refusal(), HasSubstr("it waits for p,"));
  const recovery::Recovery recovery = plan(true);
  EXPECT_EQ(recovery.kind, Kind::kForced);
  EXPECT_THAT(recovery.record.replicas, ElementsAre(witness));
  EXPECT_EQ(recovery.record.generation, 1);
}

TEST_F(Recovery, AnUnexplainedTermNeedsForce) {
  add_all();
  evidence.copies[2].term = 5;
  EXPECT_THAT(refusal(), HasSubstr("accepted term 5"));
  EXPECT_GT(plan(true).record.term, 5);
}

TEST_F(Recovery, ClearsAHaltFromTheReplicasThatAreWhole) {
  add_notes();
  record.halted = "its timer crashes the guest";
  evidence.stored = record;
  add(standby).complete = false;
  add(witness);
  EXPECT_EQ(plan().record.halted, "");
  EXPECT_THAT(plan().record.replicas, ElementsAre(witness));
}

TEST_F(Recovery, ADistrustedWitnessNeedsForce) {
  add_notes();
  record.distrusted = witness.id;
  evidence.stored = record;
  add(witness);
  EXPECT_THAT(refusal(), HasSubstr("--force"));
  EXPECT_EQ(plan(true).record.distrusted, 0);
}

TEST_F(Recovery, CopiesOfARolledBackDiskNeedForce) {
  add_notes();
  record.halted = "a gateway has seen replies that the copy lacks";
  record.replies_lost = true;
  evidence.stored = record;
  add(standby);
  add(witness);
  EXPECT_THAT(refusal(), HasSubstr("rolled back"));
  EXPECT_EQ(plan(true).kind, Kind::kForced);
  EXPECT_FALSE(plan(true).record.replies_lost);
}

TEST_F(Recovery, ForcePrefersALaterTermToALongerLog) {
  add({8, Role::kStandby, "deposed"}, 900);
  ++record.term;
  ++record.version;
  add({9, Role::kStandby, "removed"}, 800);
  add({10, Role::kStandby, "partial"}, 999).complete = false;
  evidence.stored = record;
  EXPECT_EQ(plan(true).record.replicas.at(0).host, "removed");
}

TEST_F(Recovery, ForceLeavesAloneAPrimaryThatHoldsItsOutput) {
  evidence.stored = record;
  add(primary).primary = recovery::Service::kHolding;
  evidence.outdated = {"p"};
  EXPECT_THAT(refusal(true), HasSubstr("it may still run"));
}

TEST_F(Recovery, EtcdsWordExcusesNoHost) {
  evidence.stored = record;
  evidence.silent = {primary.address, witness.address};
  add(standby);
  EXPECT_THAT(refusal(), HasSubstr("it waits for w, p,"));
}

TEST_F(Recovery, ForceFreesAPrimaryThatAwaitsAHost) {
  evidence.stored = record;
  add(primary).primary = recovery::Service::kHolding;
  evidence.copies[0].awaited = {"s", "w"};
  EXPECT_EQ(plan(true).kind, Kind::kForced);
}

TEST_F(Recovery, Bug285AnInheritedBridgeMayHaveGoneOnThoughThePrimaryRuns) {
  record.primary = {standby.id, Role::kPrimary, "s", "s:1"};
  record.replicas.clear();
  record.bridge = {{4, Role::kWitness, "b", "b:1"}, witness};
  add_bridge(4, 40, 90);
  add(witness, 50);
  add(record.primary, 91).primary = recovery::Service::kHolding;
  EXPECT_THAT(refusal(), HasSubstr("the bridge on b may have gone on"));
}

TEST_F(Recovery, Bug286AForkShowsThoughTheUnseenSideIsFarAhead) {
  const protocol::Record last = record;
  add_all();
  record = after_swaps(plan().record, 3);
  evidence.copies.clear();
  add(witness, 500);
  const Member unseen{9, Role::kWitness, "y", "y:1"};
  const protocol::Record theirs = after_swaps(descended_from(last, {.term = 9, .replicas = {unseen}}), 60);
  evidence.stored = objection(theirs, std::exchange(record, theirs));
  add(unseen, 300);
  EXPECT_THAT(refusal(), HasSubstr("gone two ways"));
}

TEST_F(Recovery, Bug168OnlyAllDisksAnswerForACopyInMemory) {
  evidence.stored = record;
  evidence.predates_restore = true;
  add(witness);
  evidence.last_records["p"] = record;
  EXPECT_THAT(refusal(), HasSubstr("it waits for s,"));
  evidence.last_records["s"] = record;
  evidence.silent = {"y:1"};
  EXPECT_THAT(refusal(), HasSubstr("it waits for y,"));
  EXPECT_THAT(plan(true).record.replicas, ElementsAre(witness));
  evidence.silent.clear();
  EXPECT_THAT(plan().record.replicas, ElementsAre(witness));

  protocol::Record later = record;
  later.replicas[1] = {4, Role::kWitness, "x", "x:1"};
  evidence.last_records["p"] = descended_from(record, later);
  EXPECT_THAT(refusal(), HasSubstr("it waits for x,"));
}

TEST_F(Recovery, ASwapThatNoCopyTookUpExcusesNoMemberFromTheRoll) {
  add(standby);
  add(witness);
  evidence.stored = descended_from(record, {.term = 5, .primary = standby, .replicas = {witness}});
  evidence.predates_restore = true;
  EXPECT_THAT(refusal(), HasSubstr("it waits for p,"));
}

TEST_F(Recovery, TheOperatorChoosesBetweenForks) {
  const protocol::Record backup = record;
  const Member current{4, Role::kWitness, "x", "x:1"};
  record = descended_from(backup, {.term = 4, .primary = primary, .replicas = {current}});
  add(current, 150).epoch = 150;
  record = descended_from(backup, {.term = 5, .primary = standby, .replicas = {witness}});
  evidence.stored = record = descended_from(record, record);
  add(witness, 101).epoch = 101;
  for (const bool force : {false, true})
    EXPECT_THAT(refusal(force), HasSubstr("on w (term 5, epoch 101); and on x (term 4, epoch 150)"));
  const protocol::Record chosen = must(recovery::plan_recovery(with_roll(), true, "x")).record;
  EXPECT_THAT(chosen.replicas, ElementsAre(current));
  EXPECT_THAT(chosen.outdone, ElementsAre(current.id));
  EXPECT_GT(chosen.term, 5);
}

TEST_F(Recovery, NothingComesFromNothing) {
  evidence.stored = record;
  EXPECT_THAT(refusal(true), HasSubstr("no running host has a whole copy"));
}

}  // namespace
}  // namespace ccr::testing
