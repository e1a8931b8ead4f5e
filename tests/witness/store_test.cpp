// The store's calls, on a disk that works.
#include "tests/witness/driver.h"
#include "witness/direct_file.h"
#include "witness/manifest.h"

namespace ccr::witness {
namespace {

using protocol::Index;
using testing::HasSubstr;

class RandomOperations : public StoreTest, public testing::WithParamInterface<History::Kind> {};

INSTANTIATE_TEST_SUITE_P(OfKind, RandomOperations,
                         testing::Values(History::Kind::kMixed, History::Kind::kDense,
                                         History::Kind::kLines));

TEST_P(RandomOperations, MatchTheModel) {
  const bool is_dense = GetParam() != History::Kind::kMixed;
  for (uint64_t seed = 1; seed <= (is_dense ? 4U : 10U); ++seed) {
    SCOPED_TRACE(seed);
    const Options options{.log_limit = (64 * kKiB) << seed % 4,
                          .merges_only_if_it_pays = is_dense && seed % 3 != 0};
    Driver driver(seed, GetParam());
    store_ = Store::create(directory_, test_member(), test_spec(), options).value();
    ASSERT_OK(driver.fill(*store_));
    for (int life = 0; life < 4; ++life) {
      for (int round = 0; round < 5; ++round) {
        ASSERT_OK(driver.settle(*store_));
        ASSERT_OK(check_snapshot(*store_, driver.history(), driver.history().last()));
        for (int step = 0; step < 60; ++step) ASSERT_OK(driver.step(*store_));
      }
      store_.reset();
      Result<Store::Opened> opened = Store::open(directory_, options);
      ASSERT_OK(opened);
      const Result<size_t> state = driver.judge(*opened, driver.bounds());
      ASSERT_OK(state);
      driver.resume(*state, opened->recovered);
      store_ = std::move(opened->store);
    }
    store_.reset();
    ASSERT_OK(Store::destroy(directory_));
    ASSERT_FALSE(std::filesystem::exists(directory_));
  }
}

TEST_F(StoreTest, RemembersWhoItIsAndTheLastRecord) {
  store_ = create_filled(directory_, history_, {}).value();
  EXPECT_EQ(reopen().value().record, std::nullopt);
  for (uint64_t version = 1; version <= 5; ++version) store_->save_record({test_spec(), version});
  ASSERT_OK(wait_for(*store_, store_->accept_term(9)));
  const Recovered recovered = reopen().value();
  EXPECT_EQ(recovered.member, test_member());
  EXPECT_EQ(recovered.spec, test_spec());
  EXPECT_EQ(recovered.record, (protocol::Record{test_spec(), 5}));
  EXPECT_EQ(recovered.term, 9U);
  EXPECT_EQ(recovered.base, history_.at(History::kFirst).entry.position);
}

TEST_F(StoreTest, OnlyItsOwnerCanReadIt) {
  store_ = create_filled(directory_, history_, {}).value();
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(directory_).permissions(), perms::owner_all);
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    EXPECT_EQ(file.status().permissions(), perms::owner_read | perms::owner_write) << file;
  }
  EXPECT_THAT(error_of(Store::create(directory_, test_member(), test_spec(), {})), HasSubstr("File exists"));
}

TEST_F(StoreTest, RefusesABadOrUnfinishedFill) {
  store_ = Store::create(directory_, test_member(), test_spec(), {}).value();
  ASSERT_OK(store_->seed(history_.at(History::kFirst).checkpoint()));
  ASSERT_OK(store_->put({.first = 0, .count = 3}));
  EXPECT_THAT(error_of(store_->put({.first = 2})), HasSubstr("twice"));
  EXPECT_THAT(error_of(store_->put({.first = 4, .count = UINT32_MAX})), HasSubstr("does not fit"));
  EXPECT_THAT(error_of(store_->put({.first = 4, .kept = 1})), HasSubstr("old pages"));
  EXPECT_THAT(error_of(store_->snapshot(History::kFirst)), HasSubstr("still being filled"));
  EXPECT_THAT(error_of(store_->finish()), HasSubstr("without block 3"));
  EXPECT_THAT(error_of(reopen()), HasSubstr("fill did not finish"));
}

TEST_F(StoreTest, RefusesASnapshotThatWouldNotBeExact) {
  store_ = Store::create(directory_, test_member(), test_spec(), {}).value();
  ASSERT_OK(store_->seed(history_.at(History::kFirst).checkpoint()));
  for (BlockNumber block = 0; block < History::kBlocks; ++block)
    ASSERT_OK(store_->put(history_.block(block, History::kFirst)));
  ASSERT_OK(append_epochs(*store_, history_, 2));
  ASSERT_OK(store_->catch_up(history_.last()));
  ASSERT_OK(store_->finish());
  ASSERT_OK(wait_for(*store_, store_->append(history_.extend(1, false, 2))));
  ASSERT_OK(reopen());
  EXPECT_THAT(error_of(store_->snapshot(history_.last() - 2)), HasSubstr("past entry"));
  ASSERT_OK(check_snapshot(*store_, history_, history_.last() - 1));
  EXPECT_THAT(error_of(store_->snapshot(history_.last())), HasSubstr("does not end an epoch"));
  EXPECT_THAT(error_of(store_->snapshot(history_.last() + 1)), HasSubstr("ends before"));
}

TEST_F(StoreTest, TakesNoOtherHistoryThanItsFillHasSeen) {
  store_ = Store::create(directory_, test_member(), test_spec(), {}).value();
  ASSERT_OK(store_->seed(history_.at(History::kFirst).checkpoint()));
  ASSERT_OK(wait_for(*store_, store_->append(history_.extend(1, true, 4))));
  for (BlockNumber block = 0; block < History::kBlocks; ++block)
    ASSERT_OK(store_->put(history_.block(block, history_.last())));
  ASSERT_OK(store_->finish());
  ASSERT_OK(reopen());
  History other = history_;
  other.truncate(History::kFirst);
  store_->accept_term(2);
  store_->truncate(History::kFirst);
  EXPECT_THAT(error_of(wait_for(*store_, store_->append(other.extend(2, true, 4)))),
              HasSubstr("was dropped"));
  ASSERT_OK(reopen());
  ASSERT_OK(check_snapshot(*store_, history_, history_.last()));
}

TEST_F(StoreTest, MergesKeepTheDiskBounded) {
  store_ = create_filled(directory_, history_, kTinyLog).value();
  for (int round = 0; round < 600; ++round) {
    ASSERT_OK(append_epochs(*store_, history_, 1));
    ASSERT_TRUE(eventually([&] { return !store_->backlogged(); }));
  }
  ASSERT_OK(check_snapshot(*store_, history_, history_.last()));
  EXPECT_LT(store_->disk_bytes(), 1536 * kKiB);
  close();
  uint64_t file_bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(directory_)) file_bytes += file.file_size();
  EXPECT_LT(file_bytes, 1536 * kKiB);
}

TEST_F(StoreTest, AHoldKeepsMergesBackAndThenSlowsTheGuest) {
  store_ = create_filled(directory_, history_, kTinyLog).value();
  ASSERT_OK(append_epochs(*store_, history_, 3));
  const Index held = history_.last();
  Hold hold = store_->hold(held);
  while (!store_->backlogged()) {
    ASSERT_LT(store_->disk_bytes(), 2 * test_spec().image_bytes);
    ASSERT_OK(wait_for(*store_, store_->append(history_.extend(1, true, 60))));
    store_->release(history_.last());
  }
  ASSERT_OK(check_snapshot(*store_, history_, held));
  hold.reset();
  EXPECT_TRUE(eventually([&] { return !store_->backlogged() && !store_->snapshot(held); }));
}

TEST_F(StoreTest, ASnapshotOutlivesMergesAndItsStore) {
  store_ = create_filled(directory_, history_, kTinyLog).value();
  ASSERT_OK(append_epochs(*store_, history_, 50));
  const Index taken = history_.last();
  const std::unique_ptr<image::Snapshot> snapshot = store_->snapshot(taken).value();
  for (int merge = 0; merge < 4; ++merge) {
    const Index before = history_.last();
    ASSERT_OK(append_epochs(*store_, history_, 40));
    ASSERT_TRUE(eventually([&] { return Manifest::load({directory_})->checkpoint.position.index > before; }));
  }
  store_.reset();
  ASSERT_OK(Store::destroy(directory_));
  ASSERT_OK(compare(*snapshot, history_.at(taken)));
}

TEST_F(StoreTest, AMergeFailsOnAPageThatDiffers) {
  store_ = create_filled(directory_, history_, kTinyLog).value();
  const Bytes check = encode_delta([](codec::DeltaWriter& writer) { writer.check(700, 1); }, History::kPages);
  protocol::Position last = history_.at(History::kFirst).entry.position;
  ASSERT_TRUE(eventually([&] {
    const auto entry = protocol::Entry::after(last, 1, true, check, {});
    last = entry.position;
    store_->release(last.index - 1);
    return !wait_for(*store_, store_->append(entry));
  }));
  EXPECT_THAT(error_of(store_->poll()), HasSubstr("page 700 differs"));
}

TEST_F(StoreTest, ACopyThatIsClearedOfAFailedCheckMergesItAway) {
  store_ = create_filled(directory_, history_, {}).value();
  store_->doubt().set_can_appeal(true);
  const Bytes check = encode_delta([](codec::DeltaWriter& writer) { writer.check(700, 1); }, History::kPages);
  Moment moment = history_.at(History::kFirst);
  moment.entry = protocol::Entry::after(moment.entry.position, 1, true, check, {});
  const Index index = moment.entry.position.index;
  ASSERT_OK(wait_for(*store_, store_->append(moment.entry)));
  store_->release(index);

  ASSERT_OK(compare(*store_->snapshot_to_compare(index, Pace::full_speed()).value(), moment));
  EXPECT_EQ(store_->doubt().failed(), index);
  EXPECT_THAT(error_of(compare(*store_->snapshot(index).value(), moment)), HasSubstr("page 700 differs"));
  ASSERT_OK(store_->poll());

  store_->clear_of_doubt(index);
  ASSERT_TRUE(eventually([&] { return Manifest::load({directory_})->checkpoint.position.index == index; }));
  ASSERT_OK(reopen({.check_at_once = true}));
  ASSERT_OK(check_snapshot(*store_, moment));
}

// More changes than fit in memory, in one unreleased epoch. Each page is written many times, so order
// matters.
class LargeEpoch : public StoreTest, public testing::WithParamInterface<size_t> {};

TEST_P(LargeEpoch, IsSortedThroughScratchFiles) {
  store_ = create_filled(directory_, history_, {}).value();
  Moment moment = history_.at(History::kFirst);
  std::mt19937_64 random(1);
  const auto write = [&](codec::DeltaWriter& writer) {
    for (int left = 100; left > 0; --left) {
      auto contents = std::make_shared<Bytes>(kPageSize, 1);
      std::generate_n(contents->begin(), GetParam(), std::ref(random));
      const PageNumber page = random() % (History::kPages / 2) * 2;
      writer.whole(page, contents->data());
      moment.pages[page] = contents;
    }
  };
  Ticket ticket = 0;
  for (int left = 150; left > 0; --left) {
    moment.entry =
        protocol::Entry::after(moment.entry.position, 1, left == 1, encode_delta(write, History::kPages), {});
    ticket = store_->append(moment.entry);
  }
  ASSERT_OK(wait_for(*store_, ticket));
  EXPECT_EQ(store_->queued_bytes(), 0U);
  EXPECT_EQ(reopen().value().entries.size(), 150U);
  ASSERT_OK(check_snapshot(*store_, moment));
}

INSTANTIATE_TEST_SUITE_P(WithBytesOfNoise, LargeEpoch, testing::Values(8, kPageSize));

// Every sorter spills. Each line is written many times, in part or in full, and some twice in one entry.
TEST_F(StoreTest, ALongLogOfLinesIsSortedThroughScratchFiles) {
  store_ = create_filled(directory_, history_, {.may_merge = false}).value();
  Moment moment = history_.at(History::kFirst);
  Bytes image(History::kPages * kPageSize);
  for (const auto& [page, contents] : moment.pages) std::ranges::copy(*contents, &image[page * kPageSize]);
  std::mt19937_64 random(1);
  std::set<PageNumber> written;
  const auto write = [&](codec::DeltaWriter& writer) {
    std::vector<codec::LineNumber> lines(15 * codec::kLinesPerRecord);
    Bytes before;
    for (codec::LineNumber& line : lines) {
      line = random() % (History::kPages / 16) * 16 * kLinesPerPage + random() % kLinesPerPage;
      const std::span contents = std::span(image).subspan(line * kLineSize, kLineSize);
      append(before, contents);
      for (uint8_t& byte : random() % 2 == 0 ? contents : contents.subspan(random() % 60, 4)) byte = random();
      written.insert(line / kLinesPerPage);
    }
    for (size_t first = 0; first < lines.size(); first += codec::kLinesPerRecord)
      writer.logged_lines({&lines[first], codec::kLinesPerRecord}, &before[first * kLineSize], image.data());
    const PageNumber page = lines.back() / kLinesPerPage;
    writer.check(page, codec::hash_page(&image[page * kPageSize]));
  };
  Ticket ticket = 0;
  for (int left = 800; left > 0; --left) {
    const Bytes delta =
        encode_delta(write, History::kPages, left % 2 == 0 ? codec::Form::kFlat : codec::Form::kSplit);
    moment.entry = protocol::Entry::after(moment.entry.position, 1, true, delta, {});
    ticket = store_->append(moment.entry);
  }
  ASSERT_OK(wait_for(*store_, ticket));
  for (const PageNumber page : written)
    moment.pages[page] =
        std::make_shared<Bytes>(image.begin() + page * kPageSize, image.begin() + (page + 1) * kPageSize);
  ASSERT_OK(check_snapshot(*store_, moment));
}

}  // namespace
}  // namespace ccr::witness
