// Following a witness's log from the outside, as an archive does.
#include "witness/stored_files.h"

#include "tests/witness/driver.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kReader = 1;

class Following : public StoreTest {
 protected:
  // In small steps, and only what the model has.
  Result<> catch_up(LogCursor& cursor, const History& history) const {
    const StoredFiles files = CCR_TRY(store_->files());
    while (cursor.last.index < files.released()) {
      protocol::Index index = cursor.last.index;
      CCR_TRY(files.read_log(cursor, files.released(), 9000, Pace::full_speed(),
                             [&](const protocol::Entry& entry) {
                               EXPECT_EQ(entry.position, history.at(++index).entry.position);
                             }));
    }
    store_->keep_log(kReader, cursor.last.index);
    return {};
  }

  protocol::Index checkpoint() const { return store_->files().value().checkpoint().index; }
};

TEST_F(Following, GivesOnlyReleasedEntriesThroughCutsAndRestarts) {
  Driver driver(3);
  store_ = Store::create(directory_, test_member(), test_spec(), {}).value();
  ASSERT_OK(driver.fill(*store_));
  LogCursor cursor{driver.history().at(History::kFirst).entry.position};
  for (int round = 1; round <= 100; ++round) {
    for (int step = 0; step < 20; ++step) ASSERT_OK(driver.step(*store_));
    if (round % 3 == 0) cursor.batch.reset();
    ASSERT_OK(catch_up(cursor, driver.history()));
    if (round % 25 != 0) continue;
    ASSERT_OK(driver.settle(*store_));
    driver.resume(driver.bounds().issued, reopen().value());
  }
  EXPECT_GT(cursor.last.index, History::kFirst + 500);
  EXPECT_GT(cursor.batch.value().segment, 3U);
}

TEST_F(Following, RefusesAnotherHistory) {
  store_ = create_filled(directory_, history_, {}).value();
  ASSERT_OK(append_epochs(*store_, history_, 5));
  LogCursor cursor{history_.at(History::kFirst + 1).entry.position};
  ++cursor.last.checksum;
  EXPECT_EQ(catch_up(cursor, history_).error().code, ERANGE);
}

TEST_F(Following, MergesSpareWhatAReaderLacksOnlyUpToTheLimit) {
  store_ = create_filled(directory_, history_, {512 * kKiB}).value();
  LogCursor cursor{history_.at(History::kFirst).entry.position};
  for (int round = 0; round < 40; ++round) {
    ASSERT_OK(catch_up(cursor, history_));
    ASSERT_OK(append_epochs(*store_, history_, 10));
    ASSERT_TRUE(eventually([&] { return !store_->merge_progress(); }));
  }
  EXPECT_GT(checkpoint(), History::kFirst);
  ASSERT_OK(append_epochs(*store_, history_, 400));
  ASSERT_TRUE(eventually([&] { return checkpoint() > cursor.last.index; }));
  EXPECT_EQ(catch_up(cursor, history_).error().code, ERANGE);
}

TEST_F(Following, ARestartMergesNothingBeforeAnArchiveHasItsHoldAgain) {
  store_ = create_filled(directory_, history_, {}).value();
  store_->save_record({.spec = test_spec(), .archives = {{"vault"}}});
  ASSERT_OK(append_epochs(*store_, history_, 400));
  store_.reset();
  store_ = Store::open(directory_, {512 * kKiB}).value().store;
  EXPECT_FALSE(store_->merge_progress());
  EXPECT_EQ(checkpoint(), History::kFirst);
  store_->keep_log(kReader, history_.last());
  // Segments that the opening did not read can be merged only once more is released.
  ASSERT_OK(append_epochs(*store_, history_, 3));
  EXPECT_TRUE(eventually([&] { return checkpoint() > History::kFirst; }));
}

// Bug 10501.
TEST_F(Following, AHoldThatAMergeHasPassedKeepsAllTheLogThatIsLeft) {
  store_ = create_filled(directory_, history_, {512 * kKiB}).value();
  while (checkpoint() == History::kFirst) ASSERT_OK(append_epochs(*store_, history_, 10));
  ASSERT_TRUE(eventually([&] { return !store_->merge_progress(); }));
  store_->keep_log(kReader, History::kFirst);
  const protocol::Index merged = checkpoint();
  while (store_->files().value().log_bytes() < 512 * kKiB) {
    ASSERT_OK(append_epochs(*store_, history_, 1));
    ASSERT_TRUE(eventually([&] { return !store_->merge_progress(); }));
    ASSERT_EQ(checkpoint(), merged);
  }
}

TEST_F(Following, AStaleReaderDoesNotUndoItsTwinsHold) {
  store_ = create_filled(directory_, history_, {512 * kKiB}).value();
  LogCursor cursor{history_.at(History::kFirst).entry.position};
  for (int round = 0; round < 40; ++round) {
    ASSERT_OK(catch_up(cursor, history_));
    store_->keep_log(kReader, History::kFirst);
    ASSERT_OK(append_epochs(*store_, history_, 10));
    ASSERT_TRUE(eventually([&] { return !store_->merge_progress(); }));
  }
  EXPECT_GT(checkpoint(), History::kFirst);
}

}  // namespace
}  // namespace ccr::witness
