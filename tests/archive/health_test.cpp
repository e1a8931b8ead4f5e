// The lag is the age of the last moment that could be restored now.
#include "archive/progress.h"
#include "archive/pruning.h"
#include "host/archive_lags.h"
#include "tests/archive/fixture.h"

namespace ccr::archive {
namespace {

using testing::HasSubstr;

void flip_a_bit(const Path& file) {
  Bytes bytes = read_file(file, kMiB).value();
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_TRUE(replace_file(file, bytes));
}

class Health : public ArchiveTest {
 protected:
  Health() {
    record_.archives = {{.url = archive_->url(), .max_lag_us = 60'000'000}};
    ship_replies({10});
    take_base(11);
  }

  std::string damage() {
    const LogHeader last = progress_.last;
    progress_.on_audit(last, audit_.check_last_moment(last).value());
    return progress_.damage.value_or(Error()).message;
  }

  void step(Time now) {
    progress_.on_primary({witness_.last().mark()}, now);
    if (const Result<LogObject> last = archive_->last(); last && last->header.number != 0)
      progress_.on_survey({Surveyor(*archive_).survey(last->header).value()});
    const Result<Shipper::Step> outcome = shipper_.step(record_, now);
    progress_.on_step(shipper_.last(), outcome, now);
  }

  void tell(const ArchiverState& state, Time now) {
    lags_.note(record_.spec.id, archive_->url(), state, now, now);
  }

  control::ArchiveReport report(Time now) { return lags_.report(record_, now).at(0); }

  Shipper shipper_{*archive_, witness_};
  Audit audit_{*archive_};
  Progress progress_{record_};
  host::ArchiveLags lags_;
};

TEST_F(Health, AnAuditFindsAnyObjectThatIsLostOrAlteredLater) {
  witness_.batch_size = 1;
  reply(20);
  ship_replies({30, 40});
  step({});
  ASSERT_EQ(objects().size(), 7U);
  for (const Path& file : objects()) {
    const std::string name = file.lexically_relative(folder_);
    ASSERT_EQ(damage(), "");
    flip_a_bit(file);
    EXPECT_THAT(damage(), HasSubstr(name + ": it is damaged"));
    flip_a_bit(file);
    ASSERT_EQ(damage(), "");
    std::filesystem::rename(file, folder_ / "aside");
    EXPECT_THAT(damage(), HasSubstr(name + " is missing"));
    std::filesystem::rename(folder_ / "aside", file);
  }
}

TEST_F(Health, DamageMakesTheLagUnknownUntilANewBaseIsStored) {
  ship_replies({20, 30});
  step({});
  ASSERT_EQ(damage(), "");
  step(Time(1s));
  tell(progress_.state(Time(1s)), Time(1s));
  EXPECT_EQ(report(Time(1s)).lag_us, 0U);

  std::filesystem::remove(folder_ / log_name(2));
  EXPECT_NE(damage(), "");
  step(Time(2s));
  tell(progress_.state(Time(2s)), Time(2s));
  EXPECT_TRUE(report(Time(2s)).is_late());
  EXPECT_THAT(report(Time(2s)).problem, HasSubstr("002 is missing"));

  take_base(31);
  EXPECT_EQ(damage(), "");
  step(Time(3s));
  EXPECT_EQ(progress_.state(Time(3s)).lag_us, 0);
  EXPECT_EQ(restore(), "30");
}

TEST_F(Health, AFailedCheckIsDamageUntilABaseFollowsIt) {
  ship_replies({20});
  witness_.state.failed_check = witness_.last().index;
  step({});
  EXPECT_THAT(damage(), HasSubstr("copies have differed"));
  witness_.state.failed_check = 0;  // its host has restarted
  reply(30);
  step({});
  EXPECT_THAT(damage(), HasSubstr("copies have differed"));
  take_base(31);
  EXPECT_EQ(damage(), "");
}

TEST_F(Health, SoIsTheEndOfADispute) {
  record_.dispute.open = true;
  step({});
  EXPECT_EQ(damage(), "");
  record_.dispute.open = false;
  step({});
  EXPECT_THAT(damage(), HasSubstr("copies have differed"));
  reply(20);
  step({});
  take_base(21);
  EXPECT_EQ(damage(), "");
}

TEST_F(Health, AWitnessThatIsBehindItsPrimaryIsNoMeasure) {
  step({});
  ASSERT_EQ(damage(), "");
  step(Time(1s));
  progress_.on_primary({{1, 2}}, Time(5s));
  progress_.on_step(shipper_.last(), shipper_.step(record_, Time(5s)), Time(5s));
  EXPECT_EQ(progress_.safe_until, Time(1s));
}

TEST_F(Health, ABusyShipperNoticesThatTheStoreWasEmptied) {
  step({});
  for (const Path& path : std::vector(list_directory(folder_).value())) std::filesystem::remove_all(path);
  Result<Shipper::Step> outcome;
  for (int count = 1; count <= 10; ++count) {
    reply(20 + count);
    outcome = shipper_.step(record_, Time(count * 250ms));
  }
  EXPECT_THAT(error_of(outcome), HasSubstr("is gone"));
}

TEST_F(Health, PruningKeepsABaseWhileAPartOfTheNextIsDamaged) {
  ship_replies({20});
  take_base(21);
  flip_a_bit(folder_ / part_name(archive_->bases().value().back(), 0));
  const size_t before = objects().size();
  EXPECT_THAT(error_of(prune(*archive_, 30)), HasSubstr("it is damaged"));
  EXPECT_EQ(objects().size(), before);
}

TEST_F(Health, AFolderThatCannotBeReadIsNotTheLogsEnd) {
  const Path folder = (folder_ / log_name(1000)).parent_path();
  std::filesystem::create_symlink(folder, folder);
  EXPECT_THAT(restore(), HasSubstr("cannot list"));
}

TEST_F(Health, AHostCountsOnFromTheLastReportAndIsLateWithoutAny) {
  EXPECT_TRUE(report(Time(1s)).is_late());
  tell({.lag_us = 100}, Time(1s));
  EXPECT_EQ(report(Time(2500ms)).lag_us, 1'500'100U);
}

// Bug 13804.
TEST_F(Health, ATwinThatKnowsOfNoGapsCannotVouchForOne) {
  const protocol::GenerationId generation = generation_of(record_);
  tell({.problem = "away", .generation = generation, .end = 5, .lacks = "a gap"}, Time(50s));
  tell({.lag_us = 0, .generation = generation, .end = 9}, Time(51s));
  EXPECT_EQ(lags_.archived_through(record_, Time(51s)), 5U);
  EXPECT_EQ(report(Time(51s)).problem, "away");
  tell({.lag_us = 0, .generation = generation, .end = 9, .lacks = ""}, Time(52s));
  EXPECT_EQ(lags_.archived_through(record_, Time(52s)), 9U);
}

TEST_F(Health, ATwinThatKnowsLessTakesNothingBack) {
  tell({.lag_us = 0}, Time(50s));
  tell({.lag_us = 40'000'000, .problem = "cut off"}, Time(50s));
  EXPECT_EQ(report(Time(50s)).lag_us, 0U);
  EXPECT_EQ(report(Time(50s)).problem, "");
}

}  // namespace
}  // namespace ccr::archive
