// When merges come, and what they write, for guests of 4 MiB of noise.
#include <fcntl.h>

#include <fstream>

#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/manifest.h"

namespace ccr::witness {
namespace {

using Call = SimulatedDisk::Call;

constexpr BlockNumber kUsedBlocks = 4;
constexpr PageNumber kUsedPages = kUsedBlocks * kPagesPerBlock;
constexpr uint64_t kStateBytes = kUsedPages * kPageSize;
const Options kFrugal{.log_limit = kMiB, .open_async_writer = open_no_writer, .merges_only_if_it_pays = true};

uint64_t bytes_read_by_process() {
  std::string label;
  uint64_t bytes = 0;
  std::ifstream("/proc/self/io") >> label >> bytes;
  return bytes;
}

class MergeCost : public StoreTest {
 protected:
  using Write = std::function<void(codec::DeltaWriter&)>;

  void SetUp() override {
    for (PageNumber page = 0; page < kUsedPages; ++page) moment_.pages[page] = noise();
    history_.replace({moment_});
    store_ = create_filled(directory_, history_, kFrugal).value();
  }
  void TearDown() override { SimulatedDisk::most_free_bytes = UINT64_MAX; }

  std::shared_ptr<Bytes> noise() {
    auto page = std::make_shared<Bytes>(kPageSize);
    std::ranges::generate(*page, std::ref(random_));
    return page;
  }

  void replace(codec::DeltaWriter& writer, PageNumber page) {
    moment_.pages[page] = noise();
    writer.whole(page, moment_.pages[page]->data());
  }

  void sweep(codec::DeltaWriter& writer) {
    for (int left = 32; left > 0; --left) replace(writer, next_page_++ % kUsedPages);
    const PageNumber page = random_() % kUsedPages;
    writer.check(page, codec::hash_page(moment_.pages[page]->data()));
  }

  // With changes beyond the swept pages, which only a merge brings to the image.
  void sweep_and_stray(codec::DeltaWriter& writer) {
    sweep(writer);
    const PageNumber page = kUsedPages + kPagesPerBlock - 8 + random_() % 16;
    const protocol::Index index = moment_.entry.position.index;
    if (index % 16 == 0) return replace(writer, 2 * kUsedPages + index);
    if (index % 16 == 1) {
      moment_.pages.erase(moment_.pages.lower_bound(page), moment_.pages.lower_bound(page + 3));
      return writer.zero(page, 3);
    }
    const Bytes before = moment_.pages.contains(page) ? *moment_.pages[page] : Bytes(kPageSize);
    auto after = std::make_shared<Bytes>(before);
    (*after)[random_() % kPageSize] = random_() | 1;
    writer.page(page, before.data(), after->data());
    moment_.pages[page] = after;
  }

  void scatter(codec::DeltaWriter& writer) {
    for (int left = 1000; left > 0; --left) {
      const PageNumber page = random_() % kUsedPages;
      auto after = std::make_shared<Bytes>(*moment_.pages[page]);
      std::generate_n(after->data() + random_() % 64 * 64, 64, std::ref(random_));
      writer.page(page, moment_.pages[page]->data(), after->data());
      moment_.pages[page] = after;
    }
  }

  Result<> append(const Write& write) {
    const Bytes pages = encode_delta(write, History::kPages);
    moment_.entry = protocol::Entry::after(moment_.entry.position, 1, true, pages, {});
    appended_bytes_ += pages.size();
    return wait_for(*store_, store_->append(moment_.entry));
  }

  // It waits for each merge, so that the log does not outrun them.
  Result<> run(uint64_t bytes, void (MergeCost::*write)(codec::DeltaWriter&)) {
    for (const uint64_t end = appended_bytes_ + bytes; appended_bytes_ < end;) {
      CCR_TRY(append(std::bind_front(write, this)));
      store_->release(moment_.entry.position.index);
      if (!eventually([&] { return !store_->merge_progress() || !store_->poll(); }))
        return fail("a merge never ended");
      most_disk_bytes_ = std::max(most_disk_bytes_, store_->disk_bytes());
    }
    return {};
  }

  // Until a merge that begins after this call has ended.
  Result<> run_until_merged(void (MergeCost::*write)(codec::DeltaWriter&)) {
    for (const protocol::Index from = moment_.entry.position.index;
         manifest().earliest_snapshot() <= from && appended_bytes_ < 100 * kStateBytes;)
      CCR_TRY(run(1, write));
    return {};
  }

  // Of a page that no entry replaces. Returns once a merge has made it a check from before the copy is exact.
  Result<> leave_a_failing_check_in_the_log() {
    CCR_TRY(run(2 * kStateBytes, kSweep));
    CCR_TRY(append([](codec::DeltaWriter& writer) { writer.check(kUsedPages, 1); }));
    const protocol::Index index = moment_.entry.position.index;
    CCR_TRY(run_until_merged(kSweep));
    return manifest().checkpoint.position.index < index ? Result<>() : fail("the merge went past it");
  }

  Manifest manifest() const { return Manifest::load({directory_}).value(); }
  Result<> check() { return check_snapshot(*store_, moment_); }

  static constexpr auto kSweep = &MergeCost::sweep;
  static constexpr auto kSweepAndStray = &MergeCost::sweep_and_stray;
  static constexpr auto kScatter = &MergeCost::scatter;

  std::mt19937_64 random_{1};
  Moment moment_{history_.at(History::kFirst).entry};
  PageNumber next_page_ = 0;
  uint64_t appended_bytes_ = 0;
  uint64_t most_disk_bytes_ = 0;
};

TEST_F(MergeCost, ScatteredWritesRewriteTheImageOnceForThriceItsSizeInLog) {
  std::atomic<int> merges = 0;
  const SimulatedDisk disk(directory_, [&](const SimulatedDisk::Operation& operation) {
    if (operation.call == Call::kSyncFile && operation.name == "image") ++merges;
    return SimulatedDisk::Verdict{};
  });
  ASSERT_OK(run(2 * kStateBytes, kScatter));
  EXPECT_EQ(merges, 0);
  ASSERT_OK(run(6 * kStateBytes, kScatter));
  EXPECT_EQ(merges, 2);
  EXPECT_LT(most_disk_bytes_, 5 * kStateBytes + 2 * kFrugal.log_limit);
  ASSERT_OK(check());
  close();
}

TEST_F(MergeCost, ASweepLeavesItsPagesInTheLog) {
  ASSERT_OK(run(2 * kStateBytes, kSweep));
  ASSERT_OK(run_until_merged(kSweep));
  EXPECT_LT(manifest().stored_bytes(), kStateBytes / 8);
  ASSERT_OK(run(4 * kStateBytes, kSweep));
  EXPECT_LT(manifest().stored_bytes(), kStateBytes / 8);
  EXPECT_LT(most_disk_bytes_, 3 * kStateBytes + 2 * kFrugal.log_limit);
  ASSERT_OK(check());
  ASSERT_OK(reopen({.check_at_once = true}));
  ASSERT_OK(check());
}

TEST_F(MergeCost, ASweepsMergesReadOnlyThePagesThatTheyKeep) {
  const uint64_t before = bytes_read_by_process();
  ASSERT_OK(run(6 * kStateBytes, kSweepAndStray));
  const uint64_t read = bytes_read_by_process() - before;
  EXPECT_GT(read, 0);
  EXPECT_LT(read, 2 * kStateBytes);
  EXPECT_LT(most_disk_bytes_, 3 * kStateBytes);
  ASSERT_OK(check());
}

// After a restart it no longer knows which pages the log has replaced.
TEST_F(MergeCost, PagesComeBackToTheImageOnceTheSweepEnds) {
  for (const bool restarts : {false, true}) {
    ASSERT_OK(run(2 * kStateBytes, kSweep));
    ASSERT_OK(run_until_merged(kSweep));
    ASSERT_LT(manifest().stored_bytes(), kStateBytes / 2);
    if (restarts) {
      ASSERT_OK(reopen(kFrugal));
    }
    while (manifest().stored_bytes() < kStateBytes) {
      ASSERT_LT(appended_bytes_, 100 * kStateBytes);
      ASSERT_OK(run_until_merged(kScatter));
      ASSERT_OK(check());
    }
  }
}

TEST_F(MergeCost, APageThatOnlyADroppedEntryReplacedStaysInTheImage) {
  ASSERT_OK(append([&](codec::DeltaWriter& writer) { replace(writer, kUsedPages); }));
  ASSERT_OK(run(kStateBytes, kSweep));
  for (int round = 0; round < 100; ++round) {
    const Moment kept = moment_;
    ASSERT_OK(append([&](codec::DeltaWriter& writer) { replace(writer, kUsedPages); }));
    moment_ = kept;
    store_->truncate(kept.entry.position.index);
    ASSERT_OK(append([](codec::DeltaWriter& writer) { writer.zero(kUsedPages + 1, 1); }));  // in its block
    ASSERT_OK(run(1, kSweep));
  }
  ASSERT_OK(run_until_merged(kSweep));
  ASSERT_GT(manifest().exact_from, manifest().checkpoint.position.index);
  ASSERT_OK(check());
}

// Such a block ignores the entries before it, so those cannot stand in for its pages.
TEST_F(MergeCost, BlocksThatAFillCopiedLateKeepTheirPages) {
  store_.reset();
  ASSERT_OK(Store::destroy(directory_));
  store_ = Store::create(directory_, test_member(), test_spec(), kFrugal).value();
  ASSERT_OK(store_->seed(moment_.checkpoint()));
  ASSERT_OK(run(4 * kStateBytes, kSweep));
  history_.replace({moment_});
  for (BlockNumber block = 0; block < History::kBlocks; ++block) {
    image::BlockRun run = history_.block(block, History::kFirst);
    run.as_of = moment_.entry.position.index;
    ASSERT_OK(store_->put(run));
  }
  ASSERT_OK(store_->finish());
  while (manifest().checkpoint.position.index == History::kFirst) ASSERT_OK(run(1, kSweep));
  ASSERT_OK(check());
}

TEST_F(MergeCost, AHeldEntryStaysExactThoughLaterOnesReplaceItsPages) {
  ASSERT_OK(run(2 * kStateBytes, kSweep));
  const Moment held = moment_;
  const Hold hold = store_->hold(held.entry.position.index);
  ASSERT_OK(run(2 * kStateBytes, kSweep));
  ASSERT_OK(check_snapshot(*store_, held));
}

TEST_F(MergeCost, AFailingCheckThatStayedInTheLogFailsALaterMerge) {
  ASSERT_OK(leave_a_failing_check_in_the_log());
  EXPECT_THAT(error_of(run(4 * kStateBytes, kSweep)), testing::HasSubstr("page 1024 differs"));
}

TEST_F(MergeCost, AFailingCheckThatStayedInTheLogFailsARestoreAndASnapshot) {
  ASSERT_OK(leave_a_failing_check_in_the_log());
  EXPECT_THAT(error_of(check_restore(*store_, moment_)), testing::HasSubstr("page 1024 differs"));
  EXPECT_THAT(error_of(check()), testing::HasSubstr("page 1024 differs"));
  EXPECT_FALSE(store_->poll());
}

TEST_F(MergeCost, ADiskWithLittleRoomMergesAtTheLimit) {
  SimulatedDisk::most_free_bytes = 2 * kStateBytes;
  ASSERT_OK(run_until_merged(kScatter));
  EXPECT_LT(appended_bytes_, 2 * kStateBytes + kStateBytes / 2);
  ASSERT_OK(check());
}

// As if the batch with the release mark had been lost, and then one with an entry.
TEST_F(MergeCost, EntriesThatTheImageNeedsAreReleasedOrTheCopyIsDamaged) {
  ASSERT_OK(run(2 * kStateBytes, kSweep));
  ASSERT_OK(run_until_merged(kSweep));
  ASSERT_OK(append([](codec::DeltaWriter&) {}));
  close();
  Manifest later = manifest();
  later.exact_from = moment_.entry.position.index;
  ASSERT_OK(ManifestFile({directory_}).save(later));
  EXPECT_EQ(reopen().value().base, moment_.entry.position);
  close();
  ++later.exact_from;
  ASSERT_OK(ManifestFile({directory_}).save(later));
  EXPECT_THAT(error_of(reopen()), testing::HasSubstr("lacks entry"));
}

TEST_F(MergeCost, DamageToAPageThatOnlyTheLogHasIsFound) {
  ASSERT_OK(run(2 * kStateBytes, kSweep));
  ASSERT_OK(run_until_merged(kSweep));
  close();
  const Path segment = Folder{directory_}.segment(manifest().log_start.segment + 1);
  ASSERT_OK(write_at(open_file(segment, O_WRONLY)->get(), as_bytes("rot"), 3 * kSectorSize));
  EXPECT_THAT(error_of(reopen({.check_at_once = true})), testing::HasSubstr("damaged"));
}

}  // namespace
}  // namespace ccr::witness
