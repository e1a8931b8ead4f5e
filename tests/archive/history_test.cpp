// What is shipped can be read back: each moment, and each reply once.
#include "archive/base_schedule.h"
#include "archive/claim.h"
#include "archive/pruning.h"
#include "tests/archive/fixture.h"

namespace ccr::archive {
namespace {

using testing::HasSubstr;

TEST_F(ArchiveTest, ARestoreTakesTheLastWholeEpochUpToItsTime) {
  ship_replies({10});
  take_base(11);
  reply(20);
  reply(30);
  witness_.add(40, {EventKind::kData, kClient, as_bytes("half")}, false);
  ship();
  EXPECT_EQ(restore(), "30");
  ship_replies({50, 60});
  take_base(61);
  stay_idle_until(70);
  for (UnixMicros time = 10; time < 70; ++time)
    EXPECT_EQ(restore(time), std::to_string(time / 10 == 4 ? 30 : time / 10 * 10));
  EXPECT_THAT(restore(9), HasSubstr("begins only at 1970-01-01T00:00:00.000010Z"));
  EXPECT_EQ(trail(), "10 20 30 half 50 60");
  EXPECT_EQ(trail(20, 39), "20 30");
}

TEST_F(ArchiveTest, ShippersThatRaceStoreEachEntryOnce) {
  Shipper one(*archive_, witness_);
  Shipper other(*archive_, witness_);
  for (UnixMicros time = 1; time <= 9; ++time) {
    reply(time);
    ASSERT_EQ(error_of((time % 3 == 0 ? one : other).step(record_, {})), "");
  }
  ship();
  EXPECT_EQ(trail(), "1 2 3 4 5 6 7 8 9");
}

TEST_F(ArchiveTest, AShipperDoesNotBeginAnewInAFolderThatWasEmptied) {
  Shipper shipper(*archive_, witness_);
  reply(1);
  ASSERT_TRUE(shipper.step(record_, {}));
  std::filesystem::remove_all(folder_ / kLogFolder);
  EXPECT_THAT(error_of(shipper.step(record_, Time(1min))), HasSubstr("001 is missing"));
}

TEST_F(ArchiveTest, NorDoesANewOneIfTheRecordSaysThatItHadBegun) {
  record_.archives = {{.url = archive_->url(), .has_begun = true}};
  Shipper shipper(*archive_, witness_);
  EXPECT_THAT(error_of(shipper.step(record_, {})), HasSubstr("is gone"));
  record_.archives[0].has_begun = false;
  EXPECT_TRUE(shipper.step(record_, {}));
}

TEST_F(ArchiveTest, AGapIsNamed) {
  ship_replies({10});
  take_base(11);
  ship_replies({20});
  reply(30);
  witness_.merge();
  ship_replies({40});
  EXPECT_THAT(restore(), HasSubstr("can be restored is --until 1970-01-01T00:00:00.000020Z"));
  take_base(41);
  EXPECT_EQ(restore(20), "20");
  EXPECT_THAT(restore(35), HasSubstr("has a gap"));
  EXPECT_EQ(restore(40), "40");
  EXPECT_EQ(trail(), "10 20 [gap 20-40] 40");
  EXPECT_EQ(trail(25, 35), "[gap 20-40]");
  EXPECT_EQ(trail({}, 20), "10 20");
  EXPECT_EQ(trail(40), "40");
}

TEST_F(ArchiveTest, AWitnessWithNoLogStillGivesAMoment) {
  reply(10);
  witness_.merge();
  witness_.state.now = 15;
  ship();
  take_base(16);
  EXPECT_EQ(restore(), "15");
}

TEST_F(ArchiveTest, AnUpgradeNeedsANewBaseOnlyFromItsTermOn) {
  ship_replies({10});
  take_base(11);
  witness_.state.conversion = 77;
  reply(20);
  witness_.add(0, {EventKind::kData, kClient, as_bytes("loaded")});
  ++witness_.term;
  ship_replies({30});
  EXPECT_EQ(restore(29), "20");
  EXPECT_THAT(restore(), HasSubstr("has no base"));
  take_base(31);
  EXPECT_EQ(restore(), "30");
  EXPECT_EQ(trail(), "10 20 loaded 30");
}

TEST_F(ArchiveTest, AForcedRecoveryRepeatsNothingAndShutsOutTheOldGeneration) {
  ship_replies({10});
  take_base(11);
  ship_replies({20, 30});
  const protocol::Record old = record_;
  ++record_.generation;
  witness_.log.resize(1);
  witness_.term = 100;
  ship_replies({40});
  take_base(41);
  EXPECT_EQ(trail(), "10 20 30 [recovery 30-40] 40");
  EXPECT_EQ(restore(30), "30");
  EXPECT_THAT(restore(35), HasSubstr("has a gap"));
  EXPECT_EQ(restore(), "40");
  EXPECT_THAT(error_of(Shipper(*archive_, witness_).step(old, {})), HasSubstr("forced recovery"));
}

TEST_F(ArchiveTest, AClaimGoesBehindLateEntriesAndOnlyOneWins) {
  ship_replies({10});
  const LogObject seen = archive_->last().value();
  Shipper old(*archive_, witness_);
  reply(20);
  ASSERT_TRUE(old.step(record_, {}));
  EXPECT_EQ(claim(*archive_, seen, 6).value().moment.time, 20);
  EXPECT_THAT(error_of(claim(*archive_, seen, 7)), HasSubstr("another site"));
  reply(30);
  ASSERT_TRUE(old.step(record_, {}));
  EXPECT_EQ(old.step(record_, {}).value().standing, Standing::kReplaced);
  EXPECT_EQ(old.step({.spec = {.id = 7}}, {}).value().standing, Standing::kStranger);
  record_.spec.id = 6;
  witness_.log.clear();
  ship_replies({40});
  EXPECT_EQ(trail(), "10 20 [take-over 20-40] 40");
}

TEST_F(ArchiveTest, WhatASuccessorMergedBeforeItsArchiverCameIsAGap) {
  ship_replies({10});
  take_base(11);
  ASSERT_TRUE(claim(*archive_, archive_->last().value(), ++record_.spec.id));
  reply(20);
  witness_.merge();
  ship_replies({30});
  EXPECT_EQ(trail(), "10 [gap 10-30] 30");
  EXPECT_THAT(restore(25), HasSubstr("has a gap"));
}

TEST_F(ArchiveTest, AClaimCanBeGivenBackOnlyWhileNothingFollowsIt) {
  ship_replies({10});
  ASSERT_TRUE(claim(*archive_, archive_->last().value(), 6));
  const LogObject claimed = archive_->last().value();
  ASSERT_TRUE(give_back(*archive_, claimed));
  ship_replies({20});
  ASSERT_TRUE(claim(*archive_, archive_->last().value(), 7));
  ASSERT_TRUE(give_back(*archive_, claimed));
  EXPECT_EQ(archive_->last().value().header.owner, 7U);
  EXPECT_EQ(trail(), "10 20");
}

TEST_F(ArchiveTest, AClaimThatAnotherHasPassedAndGivenBackGoesBackToTheFirstOwner) {
  ship_replies({10});
  for (const protocol::WorkloadId claimant : {6, 7})
    ASSERT_TRUE(claim(*archive_, archive_->last().value(), claimant));
  for (const protocol::WorkloadId owner : {6, 5}) {
    ASSERT_TRUE(give_back(*archive_, archive_->last().value()));
    EXPECT_EQ(archive_->last().value().header.owner, owner);
  }
}

TEST_F(ArchiveTest, ALateClaimLosesThoughTheWinnersHasBeenPruned) {
  ship_replies({10});
  take_base(10);
  const LogObject seen = archive_->last().value();
  ASSERT_TRUE(claim(*archive_, seen, ++record_.spec.id));
  witness_ = {};
  ship_replies({20, 30});
  take_base(30);
  while (prune(*archive_, 30).value()) continue;

  for (const protocol::WorkloadId late : {5, 7})  // a take-back, and a third site
    EXPECT_THAT(error_of(claim(*archive_, seen, late)), HasSubstr("another site"));
  EXPECT_EQ(restore(), "30");
}

TEST_F(ArchiveTest, ALateClaimGoesToTheEndThoughTheOldSiteHasPrunedItsPlace) {
  ship_replies({10});
  const LogObject seen = archive_->last().value();
  ship_replies({20, 30, 40});
  take_base(40);
  while (prune(*archive_, 40).value()) continue;

  EXPECT_EQ(claim(*archive_, seen, 6).value().moment.time, 40);
  EXPECT_EQ(standing_of(record_, archive_->last().value().header), Standing::kReplaced);
}

TEST_F(ArchiveTest, AddressesComeFromTheLogAndFromBases) {
  ship_replies({10});
  take_base(11, {{kClient, "old:"}});
  Bytes arrivals;
  append_event(arrivals, {EventKind::kOpen, kClient + 1, as_bytes("new:")});
  Bytes buffer(kMaxEventData);
  MulticastWriter multicast(buffer.data(), as_bytes("both"));
  multicast.add(kClient);
  multicast.add(kClient + 1);
  witness_.add(20, {EventKind::kMulticast, kClient, multicast.take()}, true, arrivals);
  ship();
  EXPECT_EQ(trail(), "old:10 old:both new:both");
}

TEST_F(ArchiveTest, PruningLeavesEveryKeptMoment) {
  for (UnixMicros time = 10; time <= 90; time += 10) {
    ship_replies({time});
    if (time % 30 == 10) take_base(time + 1);
  }
  stay_idle_until(100);
  for (UnixMicros oldest = 10; oldest < 100; oldest += 3) {
    while (prune(*archive_, oldest).value()) continue;
    for (UnixMicros time = oldest; time < 100; time += 7)
      ASSERT_EQ(restore(time), std::to_string(time / 10 * 10));
  }
  EXPECT_EQ(trail(), "70 80 90");
  EXPECT_EQ(objects().size(), 6U);
}

TEST_F(ArchiveTest, PruningKeepsTheLastErasBaseThoughAnotherIsLater) {
  ship_replies({10});
  take_base(25);
  witness_.state.conversion = ++witness_.term;
  ship_replies({20});
  take_base(21);
  ASSERT_TRUE(prune(*archive_, 30));
  EXPECT_EQ(restore(), "20");
}

TEST_F(ArchiveTest, PruningKeepsABaseWhileTheNextLacksAPart) {
  ship_replies({10});
  take_base(11);
  ship_replies({20});
  take_base(21);
  ASSERT_TRUE(archive_->store().remove(part_name(archive_->bases().value().back(), 0)));
  const size_t before = objects().size();
  EXPECT_FALSE(prune(*archive_, 30).has_value());
  EXPECT_EQ(objects().size(), before);
}

TEST(BaseSchedule, TakesAMergedImageWhenItCanAndReplaysOnlyWhenItMust) {
  LogHeader last{.number = 50, .era = 1, .log_bytes = 399, .moment = {.index = 900}};
  const Base base{{.first_object = 1}, {.era = 1, .usable_from = 5, .bytes = 100, .taken_at = 10}};
  std::vector<Witness> witnesses{{{.id = 1}, {.now = 1'000'000}},
                                 {{.id = 2}, {.checkpoint = {.index = 800}, .now = 1'000'000}}};
  EXPECT_TRUE(plan_base(last, {}, witnesses, {}).value().is_first);
  EXPECT_FALSE(plan_base(last, base, witnesses, 2s));
  EXPECT_FALSE(plan_base(last, base, witnesses, 1s).value().as_stored);
  ++last.log_bytes;
  EXPECT_TRUE(plan_base(last, base, witnesses, {}).value().as_stored);
  EXPECT_EQ(plan_base(last, base, witnesses, {}).value().witness.id, 2U);
  witnesses.pop_back();
  EXPECT_FALSE(plan_base(last, base, witnesses, {}));
  last.number = 30'000;
  EXPECT_FALSE(plan_base(last, base, witnesses, {}).value().as_stored);
  last.is_handed_over = true;
  EXPECT_FALSE(plan_base(last, base, witnesses, {}));
  last.is_handed_over = false;
  last.conversion = 3;
  EXPECT_FALSE(plan_base(last, {}, witnesses, {}));
}

}  // namespace
}  // namespace ccr::archive
