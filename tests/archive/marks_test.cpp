// No loss in the store revives a hand-over's mark or a former owner, or stops an archiver.
#include "archive/claim.h"
#include "archive/records.h"
#include "tests/archive/fixture.h"

namespace ccr::archive {
namespace {

using testing::HasSubstr;

class Marks : public ArchiveTest {
 protected:
  Marks() {
    ship_replies({10});
    take_base(11);
  }

  LogObject last() const { return archive_->last().value(); }
  void cut(const std::string& name) { std::filesystem::resize_file(folder_ / name, 20); }

  void hand_over() { hand_over(archive_->url()); }
  void hand_over(const std::string& url) {
    LogHeader mark = last().next_header();
    mark.is_handed_over = true;
    mark.halted_at = ++record_.version;
    mark.halted_progress = 100;
    mark.halted_for = url;
    ASSERT_TRUE(archive_->append(mark));
    record_.handed_over = unfinished(url);
  }

  void resume() {
    record_.handed_over.clear();
    ++record_.version;
  }

  void close_empty_epoch() {
    witness_.log.push_back(protocol::Entry::after(witness_.last(), witness_.term, true, {}, {}, {15us, {}}));
    witness_.state.released = witness_.last().index;
  }

  void take_back_after_a_move(uint64_t progress) {
    hand_over();
    close_empty_epoch();
    witness_.merge();
    witness_.state.progress = progress;
    ASSERT_TRUE(claim(*archive_, last(), record_.spec.id));
    resume();
    ship_replies({20});
  }
};

TEST_F(Marks, OutlastEmptyEpochsButNoReply) {
  hand_over();
  close_empty_epoch();
  ship();
  EXPECT_EQ(last().header.after, witness_.last());
  EXPECT_TRUE(last().header.is_handed_over);
  ship_replies({20});
  EXPECT_FALSE(last().header.is_handed_over);
  EXPECT_EQ(restore(), "20");
}

TEST_F(Marks, EndOnceALaterRecordLacksTheirHalt) {
  const protocol::Record earlier = record_;
  hand_over();
  ASSERT_TRUE(Shipper(*archive_, witness_).step(earlier, {}));
  EXPECT_TRUE(last().header.is_handed_over);
  resume();
  ship();
  EXPECT_FALSE(last().header.is_handed_over);
}

TEST_F(Marks, HoldThoughMadeThroughAnotherPath) {
  hand_over("/mnt/other/book");
  record_.handed_over = "/mnt/other/book";
  ++record_.version;
  close_empty_epoch();
  ship();
  EXPECT_TRUE(last().header.is_handed_over);
  resume();
  ship();
  EXPECT_FALSE(last().header.is_handed_over);
}

TEST_F(Marks, AreNotRevivedByTheLossOfAClaim) {
  hand_over();
  const std::string name = log_name(claim(*archive_, last(), 6).value().number);
  cut(name);
  EXPECT_EQ(last().header.owner, 6U);
  std::filesystem::remove(folder_ / name);
  EXPECT_EQ(last().header.owner, 6U);
  EXPECT_FALSE(last().header.is_handed_over);
}

TEST_F(Marks, DoNotCountForASuccessorThatWentBack) {
  ship_replies({20});
  hand_over();
  ASSERT_TRUE(claim(*archive_, last(), ++record_.spec.id, true));
  witness_ = {};
  ship_replies({30});
  EXPECT_EQ(trail(), "10 20 [take-over 20-30] 30");
  EXPECT_THAT(restore(25), HasSubstr("has a gap"));
}

TEST_F(Marks, NorForOneThatWasRecoveredByForceBeforeItsArchiverCame) {
  hand_over();
  ASSERT_TRUE(claim(*archive_, last(), ++record_.spec.id));
  ++record_.generation;
  witness_ = {};
  ship_replies({30});
  EXPECT_EQ(trail(), "10 [gap 10-30] 30");
}

TEST_F(Marks, ShowThatAGapHadNoTraffic) {
  take_back_after_a_move(100);
  EXPECT_EQ(trail(), "10 20");
}

TEST_F(Marks, HideNoGapThatHadSome) {
  take_back_after_a_move(101);
  EXPECT_EQ(trail(), "10 [gap 10-20] 20");
}

// The store loses its last two objects while a shipper is frozen, and another site claims what is left.
class StoreThatWentBack : public Marks {
 protected:
  StoreThatWentBack() {
    ship_replies({20, 30});
    EXPECT_TRUE(frozen_.refresh({}));
    for (const Number number : {2, 3}) std::filesystem::remove(folder_ / log_name(number));
    EXPECT_EQ(claim(*archive_, last(), 6, true).value().number, 2U);
    reply(40);
  }

  Shipper frozen_{*archive_, witness_};
};

TEST_F(StoreThatWentBack, KeepsAClaimThatAThawedShipperWritesBehind) {
  ASSERT_TRUE(frozen_.step(record_, {}));
  ASSERT_EQ(frozen_.last().number, 4U);
  EXPECT_EQ(last().header.owner, 6U);
  EXPECT_EQ(archive_->last_readable().value().header.former_owners, std::vector{record_.spec.id});
  EXPECT_EQ(frozen_.step(record_, Time(3s)).value().standing, Standing::kReplaced);
}

TEST_F(StoreThatWentBack, ShowsAClaimThoughTheLogIsAsLongAgain) {
  ASSERT_TRUE(archive_->append(last().next_header()));
  EXPECT_EQ(frozen_.step(record_, Time(3s)).value().standing, Standing::kReplaced);
  EXPECT_EQ(last().header.number, 3U);
}

using DamagedEnd = Marks;

TEST_F(DamagedEnd, IsPassedByANewShipper) {
  ship_replies({20, 30});
  cut(log_name(last().header.number));
  ship_replies({40});
  EXPECT_THAT(restore(), HasSubstr("003: it is damaged"));
  take_base(41);
  EXPECT_EQ(restore(), "40");
  EXPECT_EQ(restore(20), "20");
}

TEST_F(DamagedEnd, SoIsALostOneThatABaseNames) {
  ship_replies({20});
  take_base(21);
  std::filesystem::remove(folder_ / log_name(2));
  ship_replies({30});
  take_base(31);
  EXPECT_EQ(restore(), "30");
}

TEST_F(DamagedEnd, ButNotOneThatWasAClaim) {
  const Number number = claim(*archive_, last(), 6).value().number;
  cut(log_name(number));
  EXPECT_EQ(Shipper(*archive_, witness_).step(record_, {}).value().standing, Standing::kReplaced);
  cut(copy_name(number));
  EXPECT_THAT(error_of(Shipper(*archive_, witness_).step(record_, {})),
              HasSubstr("may be another site's claim"));
}

TEST_F(DamagedEnd, NorOneBehindAMark) {
  hand_over();
  const Number number = claim(*archive_, last(), 6).value().number;
  std::filesystem::remove(folder_ / copy_name(number));  // 0.5.0 makes none
  cut(log_name(number));
  EXPECT_THAT(error_of(archive_->last_to_follow()), HasSubstr("may be another site's claim"));
}

}  // namespace
}  // namespace ccr::archive
