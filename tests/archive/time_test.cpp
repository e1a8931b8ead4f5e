// A time that an archive does not cover is an error, and no step of a clock hides or removes anything.
#include "archive/claim.h"
#include "archive/pruning.h"
#include "archive/retrieval.h"
#include "tests/archive/fixture.h"

namespace ccr::archive {
namespace {

using testing::HasSubstr;

constexpr UnixMicros kSecond = 1'000'000;

class Times : public ArchiveTest {
 protected:
  Times() {
    ship_replies({10});
    take_base(11);
  }

  void take_over(bool was_handed_over) {
    LogHeader mark = archive_->last().value().next_header();
    mark.is_handed_over = was_handed_over;
    mark.whole_until = 15;
    ASSERT_TRUE(claim(*archive_, archive_->append(mark).value(), ++record_.spec.id));
    witness_ = {};
    ship_replies({30});
  }

  // The clock is ahead for two replies, and comes back within an object.
  void step_the_clock() {
    ship_replies({20, 900'000});
    take_base(900'001);
    for (const UnixMicros time : {900'010, 50, 60}) reply(time);
    ship();
    take_base(61);
    ship_replies({70});
  }

  void expect_the_step() {
    EXPECT_EQ(trail(55, 65), "[setback 900010-50] 60");
    EXPECT_EQ(trail(15, 65), "20 [ahead 900010-50] 50 60");
    EXPECT_THAT(trail(900'000), testing::StartsWith("900000 900010 [setback"));
    EXPECT_THAT(restore(65), testing::ContainsRegex("more than once.*000020Z, or .*000060Z"));
    for (const UnixMicros time : {20, 900'000, 900'010, 50, 60, 70})
      EXPECT_EQ(restore(time), std::to_string(time));
    EXPECT_EQ(restore(45), "20");
  }
};

TEST_F(Times, PastTheEndAreRefusedUnlessItWasHandedOver) {
  EXPECT_THAT(restore(20), HasSubstr("ends at 1970-01-01T00:00:00.000010Z"));
  EXPECT_EQ(trail({}, 20), "10 [end 10-0]");
  EXPECT_EQ(trail(20), "[end 10-0]");
  LogHeader mark = archive_->last().value().next_header();
  mark.is_handed_over = true;
  ASSERT_TRUE(archive_->append(mark));
  EXPECT_EQ(restore(20), "10");
  EXPECT_EQ(trail({}, 20), "10");
}

TEST_F(Times, OfATrailWithNoEndGoUpToNow) {
  now_ = 20;
  EXPECT_EQ(trail(), "10 [end 10-0]");
  EXPECT_EQ(trail(10), "10 [end 10-0]");
  EXPECT_EQ(trail({}, 10), "10");
  ship_replies({20, 30});  // the hosts' clock is ahead
  EXPECT_EQ(trail(10), "10 20 30");
  now_ = 40;
  LogHeader mark = archive_->last().value().next_header();
  mark.is_handed_over = true;
  ASSERT_TRUE(archive_->append(mark));
  EXPECT_EQ(trail(), "10 20 30");
}

TEST_F(Times, OfAnIdleWorkloadAreCoveredByEverFewerMarks) {
  Shipper shipper(*archive_, witness_);
  for (UnixMicros time = kSecond; time <= 600 * kSecond; time += kSecond)
    ASSERT_TRUE(shipper.step(record_, Time(time * 1us), time));
  EXPECT_EQ(restore(570 * kSecond), "10");
  EXPECT_THAT(restore(601 * kSecond), HasSubstr("ends at"));
  EXPECT_LT(shipper.last().number, 40U);
}

TEST_F(Times, BeforeWhatIsKeptAreNamed) {
  EXPECT_EQ(trail(5), "[start 0-10] 10");
  ship_replies({20});
  take_base(21);
  while (prune(*archive_, 30).value()) continue;
  EXPECT_EQ(trail(5), "[late start 0-20] 20");
  EXPECT_EQ(trail(), "20");
}

TEST_F(Times, BeforeAForcedTakeOverAreAGap) {
  take_over(false);
  EXPECT_EQ(restore(15), "10");
  EXPECT_THAT(restore(20), HasSubstr("has a gap"));
  EXPECT_EQ(trail(), "10 [take-over 15-30] 30");
}

TEST_F(Times, AfterAHandOverAreNoGap) {
  take_over(true);
  EXPECT_EQ(restore(20), "10");
  EXPECT_EQ(trail(), "10 [hand-over 15-30] 30");
}

TEST_F(Times, OfAGapThatNothingFollowsAreNamed) {
  ++record_.generation;
  ship();
  EXPECT_EQ(trail(), "10 [end 10-0]");
}

TEST_F(Times, ThatTheClockShowedTwiceHideNothing) {
  step_the_clock();
  expect_the_step();
}

TEST_F(Times, ThatJumpAheadPruneNothing) {
  Shipper shipper(*archive_, witness_);
  for (const UnixMicros time : {20, 30}) {
    reply(time);
    ASSERT_TRUE(shipper.step(record_, Time(time * 1us)));
  }
  take_base(31);
  Shipper restarted(*archive_, witness_);
  ASSERT_TRUE(restarted.step(record_, Time(1h)));
  const int64_t keep = 100;
  while (prune(*archive_, INT64_MAX, restarted.age_us(Time(1h + 99us)) - keep).value()) continue;
  EXPECT_EQ(trail(), "10 20 30");
  while (prune(*archive_, INT64_MAX, restarted.age_us(Time(1h + 100us)) - keep).value()) continue;
  EXPECT_EQ(trail(), "30");
}

TEST_F(Times, HaveTheirOwnSettings) {
  const auto hang_limit = [&](const Result<RestorePoint>& point) {
    return Retrieval(*archive_, point.value()).read_head().value().description.spec.hang_limit_ns;
  };
  const protocol::Record stale = record_;
  record_.spec.hang_limit_ns = 90;
  ++record_.version;
  ship_replies({20});
  record_ = stale;
  ship_replies({30});
  EXPECT_EQ(hang_limit(restore_point_at(*archive_, 15)), stale.spec.hang_limit_ns);
  EXPECT_EQ(hang_limit(last_restore_point(*archive_, archive_->last().value().header)), 90U);
}

// Never edit a sample: a new format gets a new one.
TEST_F(Times, OfTheSampleStillOpen) {
  archive_.emplace(open_folder_store(CCR_SAMPLES "/archive-setback-v1"), "sample", std::nullopt);
  expect_the_step();
}

TEST_F(Times, DISABLED_WriteSample) {
  step_the_clock();
  stay_idle_until(80);
  std::filesystem::copy(folder_, CCR_SAMPLES "/archive-setback-new",
                        std::filesystem::copy_options::recursive);
}

}  // namespace
}  // namespace ccr::archive
