// The planner, for records with notaries. recovery_test.cpp has those without, and the choice among copies.
#include <gmock/gmock.h>

#include "protocol/recovery/fence.h"
#include "protocol/recovery/plan.h"
#include "tests/base/results.h"

namespace ccr::testing {
namespace {

namespace recovery = protocol::recovery;

using Kind = recovery::Recovery::Kind;
using protocol::Member;
using protocol::Record;
using protocol::Role;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class NotarisedRecovery : public ::testing::Test {
 protected:
  NotarisedRecovery() { record.sealers = record.notaries = notaries_on("pswxy"); }

  // Each letter is a host.
  static std::vector<protocol::Notary> notaries_on(std::string_view hosts, protocol::BootId boot = 1) {
    std::vector<protocol::Notary> notaries;
    for (const char host : hosts) notaries.push_back({{host}, {host}, static_cast<uint8_t>(host), boot});
    return notaries;
  }
  void hear(std::string_view hosts, const Record& held, bool is_sealed = true, protocol::BootId boot = 1) {
    for (const protocol::Notary& notary : notaries_on(hosts, boot))
      evidence.notaries.push_back({notary, {held, is_sealed, held.generation_id, note}});
  }
  recovery::CopyAnswer& add(const Member& member, uint64_t index = 100) {
    return evidence.copies.emplace_back(recovery::CopyAnswer{.member = member,
                                                             .record = record,
                                                             .term = record.term,
                                                             .index = index,
                                                             .complete = true,
                                                             .whole = protocol::Mark{record.term, index}});
  }
  void add_restarted(const Member& member, uint64_t index = 100) { ++add(member, index).member.boot; }
  recovery::Recovery plan(bool force = false) const { return must(recovery::plan_recovery(evidence, force)); }
  std::string refusal(bool force = false) const { return error_of(recovery::plan_recovery(evidence, force)); }
  // Returns the copies that it stopped.
  Result<std::vector<Member>> raise(const recovery::Fence& fence) {
    const auto promise = [&](const protocol::Notary& notary, const protocol::PromiseRequest& request) {
      auto& entry = std::ranges::find(evidence.notaries, notary, &recovery::NotaryAnswer::notary)->entry;
      return protocol::Signature{entry.promise(request).verdict, notary.disk, notary.boot};
    };
    std::vector<Member> stopped;
    const auto stop = [&](const Member& copy, protocol::Term) {
      stopped.push_back(copy);
      return Result<>();
    };
    return fence.raise(promise, stop).map([&] { return stopped; });
  }
  std::string lack() const { return error_of(recovery::Fence::plan(evidence)); }

  const Member primary{1, Role::kPrimary, "p", "p"};
  const Member standby{2, Role::kStandby, "s", "s"};
  const Member far{3, Role::kWitness, "w", "w", 1};
  const Member home{4, Role::kWitness, "p", "p", 1};
  Record record{.version = 10, .term = 4, .primary = primary, .replicas = {standby, far, home}};
  protocol::Mark note{4, 90};
  recovery::Evidence evidence;
};

TEST_F(NotarisedRecovery, PutsALostRecordBackWithoutDeposingItsPrimary) {
  add(primary).primary = recovery::Service::kReleasing;
  hear("pxy", record);
  EXPECT_EQ(plan(true).kind, Kind::kPutBack);
  EXPECT_EQ(plan().record, record);
  evidence.stored = record;
  EXPECT_EQ(plan(true).kind, Kind::kNotNeeded);
}

TEST_F(NotarisedRecovery, SkipsNoVersionAndKeepsWhatARestoreChecks) {
  record.floor = {4, 20};
  add_restarted(far);
  add_restarted(home);
  hear("pswx", record, true, 2);
  const recovery::Recovery recovery = plan(true);
  EXPECT_EQ(recovery.kind, Kind::kSafe);
  EXPECT_EQ(recovery.parent, record);
  EXPECT_EQ(rank_of(recovery.record), std::pair(record.generation_id, record.version + 1));
  EXPECT_EQ(recovery.record.floor, record.floor);
  EXPECT_THAT(recovery.record.replicas, ElementsAre(far, home));
}

TEST_F(NotarisedRecovery, ASilentWitnessStaysInTheRecord) {
  evidence.stored = record;
  evidence.silent = {primary.address, far.address};
  add(standby);
  hear("sxy", record);
  EXPECT_THAT(plan().record.replicas, ElementsAre(standby, far, home));
}

TEST_F(NotarisedRecovery, AllMembersTogetherAreNoQuorumOnceOneHasRestarted) {
  add(primary).primary = recovery::Service::kHolding;
  add(standby);
  add_restarted(far);
  hear("ps", record);
  hear("w", record, true, 2);
  for (const auto& stored : {std::optional<Record>(), std::optional(record)}) {
    evidence.stored = stored;
    EXPECT_THAT(refusal(), HasSubstr("waits for x, y;"));
    EXPECT_FALSE(recovery::has_no_unknown_primary(evidence));
    EXPECT_THAT(plan(true).loss, HasSubstr("x, y may know of more"));
  }
}

TEST_F(NotarisedRecovery, NeitherAWipedNotaryCountsNorOneThatCannotWrite) {
  add(standby);
  hear("pswx", record);
  evidence.notaries[0] = {{"p", "p", 999, 1}};
  evidence.notaries[1].can_sign = false;
  EXPECT_THAT(refusal(), HasSubstr("waits for p, s, y;"));
}

TEST_F(NotarisedRecovery, FinishesAHalfSignedSwap) {
  add(standby, 95);
  add(far);
  Record next = descended_from(record, record);
  next.replicas = {far, home};
  hear("p", next, false);
  hear("sw", record);
  EXPECT_EQ(plan().parent, next);
  EXPECT_EQ(plan().source, "the witness on w");
}

TEST_F(NotarisedRecovery, FollowsDismissedNotariesToTheirSuccessors) {
  evidence.stored = record;
  add(standby);
  Record next = descended_from(record, record);
  next.notaries = notaries_on("pabcd");
  hear("pswxy", next);
  EXPECT_THAT(refusal(), HasSubstr("waits for a, b, c, d;"));
  hear("ab", next);
  EXPECT_EQ(plan().record.sealers, next.notaries);
}

TEST_F(NotarisedRecovery, RivalsThatSplitTheSignaturesNeedForce) {
  add(standby);
  Record rival = descended_from(record, record);
  hear("ps", rival, false, 2);
  ++rival.term;
  hear("wxy", rival, false, 2);
  EXPECT_THAT(refusal(), HasSubstr("signed different records"));
  EXPECT_GT(plan(true).record.term, rival.term);
}

TEST_F(NotarisedRecovery, ARestartedWitnessWaitsForTheOtherOrForNewsOfItsLoss) {
  add_restarted(far);
  hear("swxy", record, true, 2);
  EXPECT_THAT(refusal(),
              AllOf(HasSubstr("waits for the one on p"), HasSubstr("reaches the notaries' last note")));
  evidence.answered.insert("p");  // it may still be opening its folders
  EXPECT_EQ(plan(true).kind, Kind::kForced);
  evidence.lost.insert(home.id);
  EXPECT_EQ(plan().source, "the witness on w");
  evidence.lost.clear();
  add_restarted(home, 101);
  EXPECT_EQ(plan().source, "the witness on p");
}

TEST_F(NotarisedRecovery, Bug1200WithTwoStandInsEveryNotaryMustPromise) {
  add(far);
  hear("wx", record);
  evidence.notaries.push_back({{"p", "p", 998, 1}});
  evidence.notaries.push_back({{"s", "s", 999, 1}});
  evidence.places = {{"p", "p"}, {"s", "s"}};
  EXPECT_THAT(lack(), HasSubstr("of y,"));
  hear("y", record);
  EXPECT_THAT(must(raise(must(recovery::Fence::plan(evidence)))), ElementsAre(far));
}

// The real p, s and w may only be cut off, and would serve on. So the operator must hear of it.
TEST_F(NotarisedRecovery, Bug301TheFenceNamesEachHostThatMayStandInForAnother) {
  const auto stand_ins = [&] { return must(recovery::Fence::plan(evidence)).stand_ins(); };
  record.sealers = record.notaries = notaries_on("pabcd");
  add({9, Role::kWitness, "x", "x"});
  hear("abcd", record);
  EXPECT_THAT(lack(), HasSubstr("one of p, s, w,"));
  evidence.places = {{"s", "s"}};
  EXPECT_THAT(stand_ins(), ElementsAre("s"));
  add_restarted(far);
  EXPECT_THAT(stand_ins(), ElementsAre());
  evidence.notaries.back() = {{"d", "d", 999, 1}};
  EXPECT_THAT(stand_ins(), ElementsAre("d"));
}

TEST_F(NotarisedRecovery, Bug1201ForceExtendsAWitnessThatWentBackOrIsNotNamed) {
  record.replicas = {home};
  record.distrusted = home.id;
  add(home, 70).whole->term = note.term = 3;
  add(far, 65).whole->term = 3;
  hear("pswxy", record);
  evidence.stopgaps = {{.after = {3, 60}, .last = note}};
  EXPECT_THAT(recovery::plan_extensions(evidence, false),
              ElementsAre(::testing::Field(&recovery::Extension::witness, far)));
  EXPECT_EQ(recovery::plan_extensions(evidence, true).size(), 2U);
  evidence.on_extended(home, note);
  EXPECT_EQ(plan(true).reach, note);
  evidence.on_extended(far, note);
  EXPECT_EQ(plan(true).kind, Kind::kSafe);
}

TEST_F(NotarisedRecovery, Bug6601AFillThatEndedAheadOfItsLogTakesNoStopgapLog) {
  record.replicas = {home};
  recovery::CopyAnswer& recruit = add(far, 65);
  std::tie(recruit.complete, recruit.complete_at) = std::tuple(false, 80);
  hear("psxy", record);
  evidence.stopgaps = {{.after = {note.term, 60}, .last = note}};
  EXPECT_THAT(recovery::plan_extensions(evidence, true), ElementsAre());
  evidence.on_extended(far, note);
  EXPECT_FALSE(recovery::plan_recovery(evidence, true));
}

TEST_F(NotarisedRecovery, Bug1201ForceNamesTheLaterEntriesThatItCannotTake) {
  add({9, Role::kWitness, "x", "x"});
  recovery::CopyAnswer& failed = add(far, 130);
  std::tie(failed.complete, failed.problem) = std::tuple(false, "its disk is full");
  hear("pswxy", record);
  evidence.stopgaps = {{.after = {4, 110}, .last = {4, 120}, .address = "s"}};
  EXPECT_THAT(plan(true).loss, HasSubstr("of the copy on w (its disk is full) and the stopgap log at s,"));
  EXPECT_TRUE(plan(true).passes_over_a_copy);
  failed.complete_at = 140;
  EXPECT_FALSE(plan(true).passes_over_a_copy);
}

TEST_F(NotarisedRecovery, Bug1202ASecondForceJudgesCopiesAndLogsByTheirEntries) {
  add({8, Role::kWitness, "x", "x"}, 600);
  record.generation = record.generation_id = 1;
  record.term += 100;
  const Member outdone{9, Role::kWitness, "y", "y"};
  add(outdone, 100).whole->term = 4;
  note = {};
  hear("pswxy", record);
  EXPECT_EQ(plan(true).source, "the copy on x");
  evidence.stopgaps = {{.after = {4, 90}, .last = {4, 700}}};
  EXPECT_EQ(recovery::plan_extensions(evidence, true).size(), 2U);
  add({10, Role::kWitness, "z", "z"}, 101);
  EXPECT_EQ(plan(true).source, "the copy on z");
}

TEST_F(NotarisedRecovery, Bug1203ForceTakesACopyInSyncThoughALaggardReportedLater) {
  record.replicas = {standby, home};
  record.lagging = {far};
  add(standby, 100);
  add(far, 105);
  hear("sw", record);
  EXPECT_EQ(plan(true).source, "the copy on s");
}

TEST_F(NotarisedRecovery, Bug1204AForcedRecordIsSealedByThoseWhoPromised) {
  add_restarted(far);
  hear("wxy", record, true, 2);
  evidence.notaries.push_back({{"p", "p", 998, 1}});
  Record first = plan(true).record;
  recovery::start_generation(first, notaries_on("abc"), 1000, 0);
  EXPECT_THAT(first.sealers,
              ElementsAre(evidence.notaries[3].notary, record.notaries[1], evidence.notaries[0].notary,
                          evidence.notaries[1].notary, evidence.notaries[2].notary));
  evidence.notaries[0].entry.sign({first});
  EXPECT_THAT(lack(), HasSubstr("of a, b, c,"));
  Record second = plan(true).record;
  recovery::start_generation(second, notaries_on("wxy"), 5, 0);  // by a clock that is behind
  EXPECT_GT(second.generation_id, first.generation_id);
}

TEST_F(NotarisedRecovery, ForceNeedsAQuorumInWhichAStandInCountsAsRestarted) {
  add(far);
  hear("wx", record);
  EXPECT_THAT(lack(), HasSubstr("of p, s, y,"));
  hear("y", record, true, 2);
  evidence.notaries.push_back({{"s", "elsewhere", 999, 1}});
  EXPECT_THAT(lack(), HasSubstr("of p, s,"));
  evidence.notaries.back().notary.address = "s";
  EXPECT_THAT(must(raise(must(recovery::Fence::plan(evidence)))), ElementsAre(far));
  evidence.outdated = {"x"};
  EXPECT_THAT(lack(), HasSubstr("upgrade ccr on x"));
}

TEST_F(NotarisedRecovery, ForceNeedsACopyInSyncToStopOrToBeGone) {
  record.settled = true;
  record.sealers = record.notaries = notaries_on("xyz");
  hear("xyz", record);
  add({9, Role::kWitness, "x", "x"});
  evidence.places = {{"p", "elsewhere"}};
  EXPECT_THAT(lack(), HasSubstr("needs one of p, s, w,"));
  evidence.places = {{"s", "s"}};
  evidence.stuck = {standby.id};
  EXPECT_THAT(lack(), HasSubstr("needs one of p, s, w,"));
  evidence.stuck.clear();
  EXPECT_THAT(must(raise(must(recovery::Fence::plan(evidence)))), ElementsAre());
}

TEST_F(NotarisedRecovery, ForceTakesOnlyTheImageOfAnOldCopy) {
  record.spec = {
      .heap_bytes = 2, .port = 9005, .conversion = 7, .address = "10.0.0.1/24", .survives_rack = true};
  add({9, Role::kWitness, "x", "x"}).spec = {
      .heap_bytes = 1, .port = 9000, .publications = {"10.0.0.2:4000"}};
  hear("pswxy", record);
  protocol::Spec expected = record.spec;
  expected.heap_bytes = 1;
  expected.conversion = 0;
  EXPECT_EQ(plan(true).record.spec, expected);
}

TEST_F(NotarisedRecovery, TakesNothingFromARecordThatLacksAProofAndThatNoHostHolds) {
  add(far);
  hear("pswxy", record);
  evidence.lacks_proof = true;
  Record& forged = evidence.stored.emplace(descended_from(record, record));
  forged.spec.port = 9666;
  forged.version += 5;
  for (const protocol::GenerationId generation : {0, 1}) {
    forged.generation_id = generation;
    EXPECT_EQ(plan(true).parent, record);
    EXPECT_EQ(plan(true).record.spec, record.spec);
  }
}

TEST_F(NotarisedRecovery, ForceAlsoFencesALaterRecordThatOnlyEtcdHasAndKeepsWhatThatSays) {
  add(far);
  hear("pswxy", record, true, 2);
  evidence.notaries[0] = {{"p", "p", 998, 1}};
  evidence.notaries[1] = {{"s", "s", 999, 1}};
  Record& later = evidence.stored.emplace(descended_from(record, record));
  later.handed_over = "s3://vault";
  later.archives = {{later.handed_over}};
  later.spec.client_buffer_bytes = 1;
  const Record forced = plan(true).record;
  EXPECT_EQ(std::tie(forced.handed_over, forced.archives, forced.spec),
            std::tie(later.handed_over, later.archives, later.spec));
  later.notaries = notaries_on("wxabc");
  EXPECT_THAT(lack(), HasSubstr("of a, b, c,"));
}

TEST_F(NotarisedRecovery, AFenceFailsIfANotaryHasSignedMoreAndCanBeRaisedAgain) {
  add(far, 50);
  hear("wxy", record);
  const recovery::Fence fence = must(recovery::Fence::plan(evidence));
  evidence.notaries.back().entry.sign({descended_from(record, record)});
  EXPECT_EQ(raise(fence).error().code, ESTALE);
  EXPECT_THAT(refusal(), HasSubstr("a forced recovery has begun"));
  EXPECT_EQ(plan(true).kind, Kind::kForced);
  EXPECT_TRUE(raise(must(recovery::Fence::plan(evidence))));
}

TEST_F(NotarisedRecovery, ANoteOfUnknownAgeBoundsNoLoss) {
  add_restarted(far);
  hear("sxy", record);
  EXPECT_THAT(plan(true).loss, HasSubstr("may lack any replies since"));
}

TEST_F(NotarisedRecovery, TheRightDiskEndsAHaltForARollback) {
  record.replicas = {far};
  add_restarted(far);
  record.term += 1;
  record.version += 2;
  record.halted = "rolled back";
  record.distrusted = far.id;
  hear("wxy", record);
  EXPECT_EQ(plan().source, "the witness on w");
  EXPECT_EQ(plan().record.distrusted, 0U);
  evidence.copies[0].term = record.term;  // the very disk that was refused
  EXPECT_THAT(refusal(), HasSubstr("rolled back"));
}

TEST_F(NotarisedRecovery, ACopyMustReachTheNoteAndTheFloor) {
  evidence.lost.insert(home.id);
  for (const auto& [floor, index] : {std::pair(0UL, 89UL), std::pair(95UL, 94UL)}) {
    record.floor = {record.term, floor};
    evidence.copies.clear();
    evidence.notaries.clear();
    add_restarted(far, index);
    hear("pswxy", record);
    EXPECT_THAT(refusal(), HasSubstr("the witness on w was rolled back"));
    EXPECT_THAT(plan(true).loss, HasSubstr("ends before the notaries' last note"));
  }
}

TEST_F(NotarisedRecovery, OnlyACopyThatHasNotRestartedMakesUpForADistrustedOne) {
  record.distrusted = far.id;
  record.halted = "a gateway has seen replies that the copy lacks";
  add_restarted(far);
  add_restarted(home);
  hear("pswxy", record);
  EXPECT_THAT(refusal(), HasSubstr("rolled back"));
  add(standby);
  EXPECT_THAT(plan().record.replicas, ElementsAre(standby, home));
}

TEST_F(NotarisedRecovery, TheTermOfARefusedRestoreCountsForNothing) {
  record.distrusted = far.id;
  record.halted = "a gateway has seen replies that the copy lacks";
  note.term = 3;
  add(far, 21);
  hear("pswxy", record);
  add({8, Role::kWitness, "y", "y"}, 20).whole->term = 3;
  EXPECT_THAT(plan(true).loss, HasSubstr("lacks changes that were confirmed"));
  EXPECT_THAT(plan(true).record.outdone, ElementsAre());
  add({9, Role::kWitness, "x", "x"}, 80).whole->term = 3;
  add({10, Role::kWitness, "p", "p"}, 900).whole->term = 2;  // beside a deposed primary
  EXPECT_EQ(plan(true).source, "the copy on x");
  EXPECT_THAT(plan(true).record.outdone, ElementsAre(8, 9, 10));
}

TEST_F(NotarisedRecovery, AHaltedPrimaryIsTheLastResort) {
  record.halted = "its timer crashes the guest";
  add({primary.id, Role::kStandby, "p", "p"});
  hear("pxy", record);
  EXPECT_EQ(plan().source, "the primary on p");
  EXPECT_EQ(plan().record.replica(Role::kStandby)->id, primary.id);
}

TEST_F(NotarisedRecovery, ALaggardNeedsForceAndIsJudgedByWhatItHolds) {
  record.replicas = {home};
  record.lagging = {standby};
  record.floor = {4, 50};
  add(standby).whole = {3, 100};  // it has accepted term 4
  hear("pswxy", record);
  EXPECT_THAT(refusal(), AllOf(HasSubstr("waits for p;"), HasSubstr("from the copy on s")));
  const Member spare = add({9, Role::kWitness, "x", "x"}, note.index - 1).member;
  const Record forced = plan(true).record;
  EXPECT_THAT(forced.members(), ElementsAre(spare));
  EXPECT_EQ(forced.floor, protocol::Mark());
}

TEST_F(NotarisedRecovery, AWitnessThatReachesTheNotesStandsInForTheOnlyOneInSync) {
  record.replicas = {standby, home};
  record.lagging = {far};
  add(far, 70);
  hear("pswxy", record);
  evidence.stopgaps = {{.after = {4, 60}, .last = note}, {.generation = 1}};
  const std::vector<recovery::Extension> extensions = recovery::plan_extensions(evidence, false);
  ASSERT_EQ(extensions.size(), 1U);
  EXPECT_EQ(extensions[0].least, note);
  EXPECT_THAT(extensions[0].stretches, ElementsAre(evidence.stopgaps[0]));
  evidence.on_extended(far, {4, note.index - 1});
  EXPECT_THAT(refusal(), HasSubstr("may have a stopgap log"));
  evidence.on_extended(far, note);
  EXPECT_EQ(plan(true).kind, Kind::kSafe);
  EXPECT_THAT(plan().record.members(), ElementsAre(Member{far.id, far.role, far.host, far.address}));
}

TEST_F(NotarisedRecovery, ButNotForTwoSinceTheNotesThenTrailTheReplies) {
  add({9, Role::kWitness, "x", "x"});
  hear("pswxy", record);
  EXPECT_EQ(plan(true).kind, Kind::kForced);
}

TEST_F(NotarisedRecovery, NorIfItHasTheImageOfARehearsedUpgrade) {
  record.replicas = {standby, home};
  add({9, Role::kWitness, "x", "x"}).spec = {.conversion = 7};
  hear("pswxy", record);
  EXPECT_EQ(plan(true).kind, Kind::kForced);
}

TEST_F(NotarisedRecovery, TheLaterOfTwoForcedRecoveriesWinsHoweverFarTheOtherHasGone) {
  add(standby);
  Record first = plan(true).record;
  evidence.copies.clear();
  add(far);
  Record second = plan(true).record;
  recovery::start_generation(first, notaries_on("sx"), 1000, UINT64_MAX);
  recovery::start_generation(second, notaries_on("wy"), 1001, 0);
  first.version += 500;
  first.term += 500;
  ++first.generation;
  evidence.copies.clear();
  record = first;
  add(standby, 9000);
  hear("sx", first);
  record = second;
  add(second.replicas[0]);
  hear("w", second);
  EXPECT_THAT(refusal(true), HasSubstr("gone two ways"));
  Record third = must(recovery::plan_recovery(evidence, true, "s")).record;
  EXPECT_THAT(third.replicas, ElementsAre(standby));
  EXPECT_THAT(third.outdone, ElementsAre());
  recovery::start_generation(third, notaries_on("s"), 5, 0);  // by a clock that is behind
  EXPECT_GT(third.generation_id, second.generation_id);
  EXPECT_THAT(third.former_notaries, ::testing::IsSupersetOf(notaries_on("wy")));
  EXPECT_THAT(third.former_notaries, ::testing::Not(::testing::Contains(third.notaries[0])));
  hear("y", second);
  EXPECT_EQ(plan().parent, second);
}

TEST_F(NotarisedRecovery, NotEvenForceRevivesADeletedWorkload) {
  evidence.stored = record;
  add(standby);
  hear("pswx", record);
  EXPECT_FALSE(recovery::is_forsaken(evidence));
  evidence.notaries.push_back({notaries_on("y")[0], {.is_deleted = true}});
  EXPECT_EQ(refusal(true), "it was deleted");
  EXPECT_TRUE(recovery::is_forsaken(evidence));
}

TEST_F(NotarisedRecovery, AWitnessThatHasLostItsRecordProvesNothing) {
  add(far).record = {.version = 0};
  evidence.copies[0].term = 0;
  EXPECT_FALSE(recovery::has_no_unknown_primary(evidence));
}

}  // namespace
}  // namespace ccr::testing
