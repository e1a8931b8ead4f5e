// Witnesses of noise on a small disk, which refuses what does not fit.
#include <sys/resource.h>

#include <future>
#include <thread>

#include "codec/compress.h"
#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/manifest.h"
#include "witness/renewal.h"
#include "witness/scrub.h"
#include "witness/stopgaps.h"
#include "witness/stored_files.h"

namespace ccr::witness {
namespace {

constexpr BlockNumber kBlocks = 96;
constexpr uint64_t kWorkingBytes = 30 * kMiB;  // as docs/sizing.md says
constexpr PageNumber kPages = kBlocks * kPagesPerBlock;

// Plays a primary that sends as fast as its witness lets it.
class Workload {
 public:
  Workload(const Path& directory, Options options, BlockNumber used_blocks)
      : directory_(directory), options_(std::move(options)), used_pages_(used_blocks * kPagesPerBlock) {}
  Workload(const Workload&) = delete;
  ~Workload() {
    store.reset();
    std::ignore = Folder{directory_}.lock();
  }

  Result<> fill() {
    store = CCR_TRY(Store::create(directory_, test_member(), test_spec(kPages * kPageSize), options_));
    CCR_TRY(store->seed({}));
    randomize({memory_.data(), used_pages_ * kPageSize});
    for (BlockNumber block = 0; block < kBlocks; ++block) {
      Bytes encoded;
      if (block * kPagesPerBlock < used_pages_)
        codec::encode_block(memory_.data() + block * kBlockSize, codec::PageSet().set(), encoded);
      CCR_TRY(store->put({.first = block, .encoded = Blob(std::move(encoded))}));
    }
    return store->finish();
  }

  // Changes half of each of some pages, or else takes new ones into use.
  Result<> append(bool grows = false) {
    const Bytes pages = encode_delta(
        [&](codec::DeltaWriter& writer) {
          for (int left = grows ? 16 : 32; left > 0; --left) {
            const PageNumber page = grows ? used_pages_++ : random_() % used_pages_;
            uint8_t* const after = memory_.data() + page * kPageSize;
            const Bytes before(after, after + kPageSize);
            randomize({after, grows ? kPageSize : kPageSize / 2});
            writer.page(page, before.data(), after);
          }
        },
        kPages);
    return append(protocol::Entry::after(last, 1, true, pages, {}));
  }

  // Of zeros, which take no room in the log. With none, all is confirmed.
  Result<> send(uint64_t mib) {
    protocol::StreamUpdate update{.gateway = 1, .slot = 1, .confirmed = mib == 0 ? output_end_ : 0};
    if (mib > 0) update.output = Blob(Bytes(kMiB));
    for (uint64_t left = std::max<uint64_t>(mib, 1); left > 0; --left)
      CCR_TRY(append(protocol::Entry::after(last, 1, true, {}, protocol::Streams::encode({update}))));
    output_end_ += mib * kMiB;
    return {};
  }

  Result<> append(const protocol::Entry& entry) {
    CCR_TRY(wait_for(*store, store->append(entry)));
    last = entry.position;
    store->release(last.index);
    return {};
  }

  Result<> run(uint64_t mib, bool grows = false) {
    for (uint64_t left = 16 * mib; left > 0; --left) {
      if (!eventually(
              [&] { return !store->poll() || (store->wait() == Wait::kNone && !store->backlogged()); }))
        return fail("it waits for good");
      CCR_TRY(append(grows));
    }
    return {};
  }

  Result<> check() {
    const std::unique_ptr<image::Snapshot> snapshot = CCR_TRY(store->snapshot(last.index));
    Bytes found(memory_.size());
    CCR_TRY(snapshot->walk([&](BlockNumber block, const uint8_t* contents) {
      std::memcpy(found.data() + block * kBlockSize, contents, kBlockSize);
      return Result<>();
    }));
    return found == memory_ ? Result<>() : fail("the pages differ");
  }

  std::unique_ptr<Store> store;
  protocol::Position last;

 private:
  void randomize(std::span<uint8_t> bytes) {
    for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
      const uint64_t word = random_();
      std::memcpy(&bytes[at], &word, sizeof word);
    }
  }

  const Path directory_;
  const Options options_;
  PageNumber used_pages_;
  uint64_t output_end_ = 0;
  std::mt19937_64 random_{1};
  Bytes memory_ = Bytes(kPages * kPageSize);
};

class LittleRoom : public StoreTest {
 protected:
  Workload& add(BlockNumber used_blocks) {
    return workloads_.emplace_back(scratch_ / std::to_string(workloads_.size()), options_, used_blocks);
  }

  SimulatedDisk::Size size_{scratch_, 0};
  const Options options_{.open_async_writer = open_no_writer,
                         .merges_only_if_it_pays = true,
                         .disk = std::make_shared<DiskBudget>(scratch_)};
  std::deque<Workload> workloads_;
};

TEST_F(LittleRoom, AWitnessRunsWithoutRoomForASecondImage) {
  size_.set(80 * kMiB + kWorkingBytes);
  Workload& workload = add(80);
  ASSERT_OK(workload.fill());
  ASSERT_OK(workload.run(100));
  ASSERT_OK(workload.check());
  EXPECT_EQ(size_.refusals(), 0);
}

// A merge takes twice the CPU, and the primary is often busy with the other witness's fresh image.
TEST_F(LittleRoom, ABusyPrimaryIsAskedAgainForAFreshImage) {
  size_.set(200 * kMiB);
  Options renewing = options_;
  renewing.least_log_to_renew = 0;
  Workload& workload = workloads_.emplace_back(directory_, renewing, 4);
  ASSERT_OK(workload.fill());
  int requests = 0;
  while (Manifest::load({directory_})->log_start.segment == 0) {
    ASSERT_OK(workload.run(1));
    ASSERT_TRUE(eventually([&] {
      if (const std::shared_ptr<Renewal> renewal = workload.store->take_renewal()) {
        renewal->put_off();
        ++requests;
      }
      return !workload.store->merge_progress();
    }));
  }
  EXPECT_GT(requests, 1);
  EXPECT_LT(requests, 10);
  EXPECT_EQ(size_.refusals(), 0);
}

// Otherwise busy cores starve it, and it then throttles the guest.
TEST_F(StoreTest, AMergeKeepsItsShareOfTheCores) {
  store_ = create_filled(directory_, history_, {kTinyLog.log_limit, open_no_writer}).value();
  std::atomic<int> niceness = INT_MAX;
  const SimulatedDisk disk(directory_, [&](const SimulatedDisk::Operation& operation) {
    if (operation.name == "image") niceness = ::getpriority(PRIO_PROCESS, 0);
    return SimulatedDisk::Verdict{};
  });
  while (niceness == INT_MAX) ASSERT_OK(append_epochs(*store_, history_, 1));
  EXPECT_EQ(niceness, std::max(0, ::getpriority(PRIO_PROCESS, 0)));
  close();
}

TEST_F(LittleRoom, AnImageGrowsUntilItNearlyFillsTheDisk) {
  size_.set(kBlocks * kBlockSize + kWorkingBytes);
  Workload& workload = add(1);
  ASSERT_OK(workload.fill());
  ASSERT_OK(workload.run(kBlocks - 1, true));
  ASSERT_OK(workload.run(40));
  ASSERT_OK(workload.check());
  EXPECT_EQ(size_.refusals(), 0);
}

TEST_F(LittleRoom, AllWitnessesCanKeepTheCheckpointsThatTheyHaveOffered) {
  size_.set(2 * 24 * kMiB + 128 * kMiB);
  for (int left = 2; left > 0; --left) ASSERT_OK(add(24).fill());
  options_.disk->look();
  const uint64_t offered = options_.disk->room_for_checkpoint();
  EXPECT_GT(offered, 10 * kMiB);
  std::vector<std::future<Result<>>> runs;
  runs.reserve(workloads_.size());
  for (Workload& workload : workloads_) {
    runs.push_back(std::async([&]() -> Result<> {
      workload.store->book_checkpoint(workload.last.index, offered);
      CCR_TRY(workload.send(offered / kMiB));
      CCR_TRY(workload.run(40));
      return workload.check();
    }));
  }
  for (auto& run : runs) ASSERT_OK(run.get());
  EXPECT_EQ(size_.refusals(), 0);
}

TEST_F(LittleRoom, ABookingLastsUntilAMergeHasPassedItsEnd) {
  size_.set(200 * kMiB);
  Workload& workload = add(1);
  ASSERT_OK(workload.fill());
  workload.store->book_checkpoint(0, 100 * kMiB);
  ASSERT_OK(workload.append());
  workload.store->book_checkpoint(workload.last.index, 0);
  ASSERT_OK(workload.append());
  EXPECT_FALSE(options_.disk->admits(100 * kMiB, 0));
  ASSERT_OK(workload.run(40));
  EXPECT_TRUE(eventually([&] { return options_.disk->look().in_all > int64_t{100 * kMiB}; }));
}

// As after a restart, or under a primary of 0.6.0.
TEST_F(LittleRoom, AMergePassesOverACheckpointThatWasNotBookedAndDoesNotFit) {
  size_.set(100 * kMiB);
  Workload& workload = add(1);
  ASSERT_OK(workload.fill());
  Hold hold = workload.store->hold(0);
  ASSERT_OK(workload.send(60));
  ASSERT_OK(workload.run(40));
  ASSERT_OK(workload.send(0));
  ASSERT_OK(workload.run(1));
  hold.reset();
  EXPECT_TRUE(eventually([&] { return options_.disk->look().in_all > int64_t{60 * kMiB}; }));
  ASSERT_OK(workload.check());
}

TEST_F(LittleRoom, AComparisonHoldsNoMergeBack) {
  size_.set(100 * kMiB);
  Workload& workload = add(1);
  ASSERT_OK(workload.fill());
  ASSERT_OK(workload.run(1));
  const auto snapshot = workload.store->snapshot_to_compare(workload.last.index, Pace::full_speed(),
                                                            workload.store->hold(workload.last.index));
  ASSERT_OK(snapshot);
  ASSERT_OK(workload.run(120));
}

TEST_F(LittleRoom, AFolderOnAnotherFileSystemHasItsOwnBudget) {
  std::filesystem::create_directory(scratch_ / "here");
  std::filesystem::create_directory_symlink("/proc", scratch_ / "elsewhere");
  EXPECT_EQ(budget_for(scratch_ / "here", {options_.disk}), options_.disk);
  EXPECT_EQ(budget_for(scratch_ / "absent", {options_.disk}), options_.disk);
  EXPECT_EQ(budget_for(scratch_ / "elsewhere", {options_.disk})->folder(), scratch_ / "elsewhere");
}

TEST_F(LittleRoom, NeighboursShareIt) {
  size_.set(3 * 8 * kMiB + 128 * kMiB);
  for (int left = 3; left > 0; --left) ASSERT_OK(add(8).fill());
  std::vector<std::future<Result<>>> runs;
  runs.reserve(workloads_.size());
  for (Workload& workload : workloads_)
    runs.push_back(std::async([&] { return workload.run(80).and_then([&] { return workload.check(); }); }));
  for (auto& run : runs) ASSERT_OK(run.get());
  EXPECT_EQ(size_.refusals(), 0);
}

TEST_F(LittleRoom, AnIdleWitnessGivesUpItsLogWhenOtherFilesHaveTakenTheRoom) {
  size_.set(kGiB);
  Workload& idle = add(24);
  ASSERT_OK(idle.fill());
  ASSERT_OK(idle.run(100));
  size_.set(size_.used() + 20 * kMiB);
  Workload& busy = add(40);
  ASSERT_OK(busy.fill());
  ASSERT_OK(busy.run(40));
  ASSERT_OK(idle.check());
  ASSERT_OK(busy.check());
  EXPECT_EQ(size_.refusals(), 0);
}

TEST_F(LittleRoom, AFillThatDoesNotFitLeavesTheOthersTheirRoom) {
  size_.set(100 * kMiB);
  Workload& resident = add(16);
  ASSERT_OK(resident.fill());
  ASSERT_OK(resident.run(4));
  EXPECT_EQ(add(90).fill().error().code, ENOSPC);
  ASSERT_OK(resident.run(20));
  ASSERT_OK(resident.check());
}

TEST_F(LittleRoom, AReaderThatStandsStillKeepsOnlyWhatItNeeds) {
  size_.set(3 * 16 * kMiB + 128 * kMiB);
  Workload& workload = add(16);
  ASSERT_OK(workload.fill());
  ASSERT_OK(workload.run(2));
  const std::stop_token token = workload.store->readers_token();
  const StoredFiles files = workload.store->files().value();
  ASSERT_OK(workload.run(200));
  EXPECT_FALSE(token.stop_requested());
  ASSERT_OK(files.read_image(Pace::full_speed(), [](BlockNumber, ByteView) { return Result<>(); }));
  LogCursor cursor;
  ASSERT_OK(files.read_log(cursor, 8, kGiB, Pace::full_speed(), [](const protocol::Entry&) {}));
  EXPECT_EQ(cursor.last.index, 8U);
  EXPECT_EQ(size_.refusals(), 0);
}

TEST_F(LittleRoom, AReaderIsCutOffBeforeTheDiskFills) {
  size_.set(80 * kMiB + kWorkingBytes);
  Workload& workload = add(80);
  ASSERT_OK(workload.fill());
  std::optional<StoredFiles> files = workload.store->files().value();
  const std::stop_callback on_recall(workload.store->readers_token(), [&] { files.reset(); });
  const std::shared_ptr<Pace> pace = workload.store->backup_pace();
  ASSERT_OK(workload.run(50));
  EXPECT_EQ(pace->perform(1, [] { return Result<>(); }).error().code, ECANCELED);
  EXPECT_EQ(size_.refusals(), 0);
}

TEST_F(LittleRoom, AScrubThatCrawlsGivesWayAndFindsNoDamage) {
  struct Crawl final : Pace {
    Result<> admit(size_t /*bytes*/) override {
      ++requests;
      if (is_slow) std::this_thread::sleep_for(50ms);
      return {};
    }
    std::atomic<bool> is_slow = true;
    int requests = 0;
  } crawl;
  size_.set(80 * kMiB + kWorkingBytes);
  Workload& workload = add(80);
  ASSERT_OK(workload.fill());
  ScrubCursor cursor{ScrubCursor::Part::kImage};
  crawl.is_slow = false;
  ASSERT_OK(workload.store->check(cursor, crawl));
  const int requests_of_a_slice = std::exchange(crawl.requests, 0);
  crawl.is_slow = true;
  int slices = 0;
  auto scrub = std::async([&]() -> Result<> {
    for (; crawl.is_slow; ++slices)
      CCR_TRY(workload.store->check(cursor = {ScrubCursor::Part::kImage}, crawl));
    return {};
  });
  const Result<> ran = workload.run(15);
  crawl.is_slow = false;
  ASSERT_OK(scrub.get());
  ASSERT_OK(ran);
  EXPECT_GT(crawl.requests, slices * requests_of_a_slice) << "no slice began again";
  EXPECT_EQ(size_.refusals(), 0);
}

TEST_F(LittleRoom, AnArchiveHoldsItsWitnessBackAndGetsNoGap) {
  size_.set(160 * kMiB);
  Workload& archived = add(8);
  Workload& neighbour = add(1);
  ASSERT_OK(archived.fill());
  ASSERT_OK(neighbour.fill());
  const auto run_until_held = [&]() -> Result<> {
    while (archived.store->wait() != Wait::kForReader) {
      if (archived.store->wait() == Wait::kNone) CCR_TRY(archived.append());
    }
    return {};
  };
  archived.store->keep_log(1, 0);
  ASSERT_OK(run_until_held());
  EXPECT_EQ(archived.store->files()->checkpoint().index, 0U);
  ASSERT_OK(neighbour.run(20));

  const protocol::Index read = archived.last.index;
  archived.store->keep_log(1, read);
  ASSERT_OK(archived.run(20));
  ASSERT_OK(run_until_held());
  EXPECT_LE(archived.store->files()->checkpoint().index, read);

  archived.store->forget_readers_but({});
  ASSERT_OK(archived.run(60));
  ASSERT_OK(archived.check());
  EXPECT_EQ(size_.refusals(), 0);
}

TEST_F(LittleRoom, AWitnessThatFailedWithMergedLogGoesOnOnceItIsOpenedAgain) {
  size_.set(200 * kMiB);
  Workload& workload = add(8);
  ASSERT_OK(workload.fill());
  std::optional<StoredFiles> files = workload.store->files().value();
  while (workload.store->files()->checkpoint().index == 0) ASSERT_OK(workload.run(1));
  size_.set(0);
  while (workload.append()) continue;
  size_.set(size_.used());
  files.reset();
  ASSERT_TRUE(eventually([&] { return workload.store->could_free_room(); }));
  workload.store.reset();
  Store::Opened opened = Store::open(scratch_ / "0", options_).value();
  EXPECT_TRUE(eventually([&] { return options_.disk->look().free > 16 * kMiB; }));
  workload.store = std::move(opened.store);
}

TEST_F(StoreTest, NoMergeMakesTheEntriesOfAFillPassForReleased) {
  store_ = Store::create(directory_, test_member(), test_spec(), kTinyLog).value();
  ASSERT_OK(store_->seed(history_.at(History::kFirst).checkpoint()));
  ASSERT_OK(append_epochs(*store_, history_, 60));
  const protocol::Index released = history_.last() - 1;
  ASSERT_OK(wait_for(*store_, store_->append(history_.extend(1, true, 4))));
  for (BlockNumber block = 0; block < History::kBlocks; ++block)
    ASSERT_OK(store_->put(history_.block(block, block == 0 ? History::kFirst : history_.last())));
  ASSERT_OK(store_->finish());
  ASSERT_TRUE(eventually([&] { return !store_->merge_progress(); }));
  EXPECT_EQ(reopen().value().base.index, released);
}

TEST_F(LittleRoom, OtherFilesLeaveAMergeItsRoomAndTakeHalfOfTheRest) {
  size_.set(100 * kMiB + DiskBudget::kFloorBytes);
  DiskBudget::Account witness(*options_.disk, [] {});
  witness.set({.reserved = 60 * kMiB});
  EXPECT_TRUE(options_.disk->admits(40 * kMiB, 0));
  EXPECT_FALSE(options_.disk->admits(41 * kMiB, 0));
  {
    DiskBudget::Loan scratch(*options_.disk);
    EXPECT_TRUE(scratch.grow(30 * kMiB));
    EXPECT_FALSE(DiskBudget::Loan(*options_.disk).grow(11 * kMiB));
  }
  EXPECT_TRUE(DiskBudget::Loan(*options_.disk).grow(11 * kMiB));
  Stopgaps logs(scratch_ / "stopgaps", *options_.disk);
  ASSERT_OK(logs.append({}));
  witness.set({.reserved = 98 * kMiB});
  EXPECT_EQ(logs.append({}).error().code, ENOSPC);
}

}  // namespace
}  // namespace ccr::witness
