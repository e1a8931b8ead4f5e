// Cuts the power before each kind of change to the disk, and opens what is left.
#include <future>
#include <thread>

#include "tests/witness/driver.h"
#include "tests/witness/simulated_disk.h"
#include "witness/manifest.h"

namespace ccr::witness {
namespace {

using Call = SimulatedDisk::Call;
using Operation = SimulatedDisk::Operation;

class PowerLoss : public StoreTest {
 protected:
  struct Crash {
    Operation before;
    FileContents files;
    Driver::Bounds bounds;
  };

  // Each life goes on from one of the crashes of the life before. `skips` chooses syncs to leave out.
  Result<> run(uint64_t seed, int lives, const std::function<bool(const Operation&)>& skips) {
    Driver driver(seed, kind_);
    std::mt19937_64 random(seed);
    std::filesystem::remove_all(directory_);
    for (int life = 0; life < lives; ++life) {
      std::vector<Crash> crashes;
      bool has_failed = false;  // the disk's until that has ended
      Result<> lived;
      {
        const SimulatedDisk disk(directory_, [&](const Operation& operation) {
          // Appends are most of the operations, and much alike.
          if (!operation.name.starts_with("log") || random() % appends_per_crash_ == 0) {
            crashes.push_back({operation, disk.after_power_loss(random), driver.bounds()});
          }
          const int error = driver.bounds().filled ? fault_(operation, random) : 0;
          has_failed |= error != 0;
          return SimulatedDisk::Verdict{error, skips(operation)};
        });
        lived = live(driver, life == 0);
        close();
      }
      if (!has_failed) CCR_TRY(lived);
      crashes.push_back({{Call::kWrite, "nothing"}, read_files(directory_), driver.bounds()});
      for (const Crash& crash : crashes) CCR_TRY(restart(driver, crash, false));
      CCR_TRY(restart(
          driver, crashes[crashes.size() - 1 - random() % std::max<size_t>(crashes.size() / 4, 1)], true));
    }
    return {};
  }

  Options options_{kTinyLog.log_limit, open_simulated_writer};
  History::Kind kind_ = History::Kind::kMixed;
  std::function<int(const Operation&, std::mt19937_64&)> fault_ = [](const auto&, auto&) { return 0; };
  bool merges_in_restarts_ = true;
  int steps_ = 200;
  uint64_t appends_per_crash_ = 4;
  std::set<std::pair<Call, std::string>> kinds_;
  std::set<uint64_t> fresh_images_;  // that a crash left, by their checkpoints
  int half_merged_ = 0;              // images that a crash left between the steps of a merge
  int incomplete_images_ = 0;        // that a crash left after a merge

 private:
  Result<> live(Driver& driver, bool is_first) {
    if (is_first) {
      store_ = CCR_TRY(Store::create(directory_, test_member(), test_spec(), options_));
      CCR_TRY(driver.fill(*store_));
    } else {
      CCR_TRY(reopen(options_));
    }
    for (int step = 0; step < steps_; ++step) {
      CCR_TRY(driver.step(*store_));
      if (step % 100 == 0) store_->save_record({test_spec()});
      if (!eventually([&] { return !store_->backlogged() || !store_->poll(); }))
        return fail("a merge never ended");
    }
    return driver.settle(*store_);
  }

  Result<> restart(Driver& driver, const Crash& crash, bool go_on) {
    const std::string& name = crash.before.name;
    kinds_.emplace(crash.before.call, name.substr(0, name.find_first_of("-.")));
    write_files(directory_, crash.files);
    Result<Store::Opened> opened = Store::open(directory_, {.may_merge = merges_in_restarts_});
    if (!opened && !crash.bounds.filled && !crash.files.contains("manifest")) return {};
    Result<size_t> state =
        opened.and_then([&](Store::Opened& copy) { return driver.judge(copy, crash.bounds); });
    if (!state)
      return fail("before call {} on {}: {}", static_cast<int>(crash.before.call), name, error_of(state));
    const Manifest manifest = CCR_TRY(Manifest::load({directory_}));
    if (manifest.filled_as_of.empty() && manifest.exact_from > manifest.checkpoint.position.index)
      ++incomplete_images_;
    if (!manifest.filled_as_of.empty() &&
        manifest.filled_as_of.begin()->second > History::kFirst + History::kBlocks)
      fresh_images_.insert(manifest.checkpoint.position.checksum);
    if (manifest.filled_as_of.size() > 1 && manifest.filled_as_of.rbegin()->second == 0) {
      ++half_merged_;
      // At the log's end, later entries may have replaced a page that was changed twice over.
      protocol::Index exact = manifest.exact_from;
      while (driver.history().at(exact).entry.position.ends_epoch == 0) ++exact;
      CCR_TRY(check_snapshot(*opened->store, driver.history(), exact));
    }
    if (go_on) driver.resume(*state, opened->recovered);
    store_ = std::move(opened->store);
    close();
    if (go_on) write_files(directory_, crash.files);
    return {};
  }
};

class PowerLossWith : public PowerLoss, public testing::WithParamInterface<bool> {};

TEST_P(PowerLossWith, LosesNothingThatWasAcknowledged) {
  if (!GetParam()) options_.open_async_writer = open_no_writer;
  const std::set<std::pair<Call, std::string>> wanted{
      {Call::kCreate, "log"},        {Call::kAllocate, "log"},    {Call::kWrite, "log"},
      {Call::kSyncFile, "log"},      {Call::kRename, "log"},      {Call::kUnlink, "log"},
      {Call::kWrite, "image"},       {Call::kSyncFile, "image"},  {Call::kWrite, "manifest"},
      {Call::kSyncFile, "manifest"}, {Call::kRename, "manifest"}, {Call::kRename, "record"},
      {Call::kSyncDirectory, "copy"}};
  for (uint64_t seed = 1; seed <= 3 || (seed < 30 && !std::ranges::includes(kinds_, wanted)); ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_OK(run(seed, 3, [](const Operation&) { return false; }));
  }
  EXPECT_THAT(kinds_, testing::IsSupersetOf(wanted));
}

INSTANTIATE_TEST_SUITE_P(AsyncWrites, PowerLossWith, testing::Bool());

TEST_F(PowerLoss, LosesNothingThatTheLoopWroteItself) {
  options_.quick_write = 1s;
  ASSERT_OK(run(1, 2, [](const Operation&) { return false; }));
}

TEST_F(PowerLoss, LosesNoPageThatAMergeLeftToTheLog) {
  kind_ = History::Kind::kDense;
  options_.merges_only_if_it_pays = true;
  for (uint64_t seed = 1; seed < 30 && incomplete_images_ < 50; ++seed)
    ASSERT_OK(run(seed, 2, [](const Operation&) { return false; }));
  EXPECT_GE(incomplete_images_, 50);
}

TEST_F(PowerLoss, LosesNothingAmidRenewals) {
  options_.log_limit = 1400 * kKiB;
  options_.least_log_to_renew = 0;
  steps_ = 1200;
  appends_per_crash_ = 100;
  for (uint64_t seed = 1; seed < 30 && fresh_images_.empty(); ++seed)
    ASSERT_OK(run(seed, 1, [](const Operation&) { return false; }));
  EXPECT_FALSE(fresh_images_.empty());
}

class PowerLossOfKind : public PowerLoss, public testing::WithParamInterface<History::Kind> {
  void TearDown() override { SimulatedDisk::most_free_bytes = UINT64_MAX; }
};

TEST_P(PowerLossOfKind, LosesNothingBetweenTheStepsOfAMerge) {
  kind_ = GetParam();
  merges_in_restarts_ = false;  // so that the manifest is the one that the crash left
  SimulatedDisk::most_free_bytes = DiskBudget::kFloorBytes;
  for (uint64_t seed = 1; seed < 30 && half_merged_ < 20; ++seed)
    ASSERT_OK(run(seed, 3, [](const Operation&) { return false; }));
  EXPECT_GE(half_merged_, 20);
  EXPECT_THAT(kinds_, testing::Contains(std::pair(Call::kDeallocate, "image")));
}

TEST_P(PowerLossOfKind, LosesNothingOnADiskThatIsAlsoFullSlowAndFailing) {
  kind_ = GetParam();
  merges_in_restarts_ = false;
  appends_per_crash_ = 16;
  std::set<std::string> failed;
  fault_ = [&](const Operation& operation, std::mt19937_64& random) {
    if (random() % 50 == 0)
      SimulatedDisk::most_free_bytes = random() % 2 == 0 ? random() % (10 * kMiB) : kGiB;
    if (random() % 50 == 0) std::this_thread::sleep_for(random() % 20 * 1ms);
    if (random() % (operation.name.starts_with("log") ? 400 : 30) != 0) return 0;
    failed.insert(operation.name.substr(0, operation.name.find_first_of("-.")));
    return random() % 4 == 0 ? EIO : ENOSPC;
  };
  const std::set<std::string> wanted{"log", "image", "manifest", "copy"};
  for (uint64_t seed = 1; seed <= 2 || (seed < 30 && !std::ranges::includes(failed, wanted)); ++seed) {
    SCOPED_TRACE(seed);
    SimulatedDisk::most_free_bytes = kGiB;  // the faults begin after the fill, whatever the last seed left
    ASSERT_OK(run(seed, 4, [](const Operation&) { return false; }));
  }
  EXPECT_THAT(failed, testing::IsSupersetOf(wanted));
}

INSTANTIATE_TEST_SUITE_P(Guests, PowerLossOfKind,
                         testing::Values(History::Kind::kMixed, History::Kind::kDense));

// Its blocks are as of an entry that its log has yet to get.
class FillAheadOfItsLog : public StoreTest {
 protected:
  void SetUp() override {
    store_ = Store::create(directory_, test_member(), test_spec(), kTinyLog).value();
    ASSERT_OK(store_->seed(history_.at(History::kFirst).checkpoint()));
    while (!store_->backlogged()) ASSERT_OK(append_epochs(*store_, history_, 1));
    ASSERT_OK(wait_for(*store_, store_->append(history_.extend(1, true, 20))));
    history_.extend(1, true, 20);
    for (BlockNumber block = 0; block < History::kBlocks; ++block)
      ASSERT_OK(store_->put(history_.block(block, history_.last())));
    finished_ = std::async(std::launch::async, [this] { return store_->finish(); });
    ASSERT_TRUE(eventually([&] { return !store_->backlogged(); }));  // or that entry would only trickle in
  }

  Ticket append_last() { return store_->append(history_.at(history_.last()).entry); }

  std::future<Result<>> finished_;
};

TEST_F(FillAheadOfItsLog, EndsOnceTheLogHasCaughtUp) {
  ASSERT_OK(wait_for(*store_, append_last()));
  ASSERT_OK(finished_.get());
  ASSERT_OK(reopen());
  ASSERT_OK(check_snapshot(*store_, history_, history_.last()));
}

TEST_F(FillAheadOfItsLog, Bug6601LeavesNoCopyIfItsPrimaryDies) {
  store_->cancel_fill();
  EXPECT_THAT(error_of(finished_.get()), testing::HasSubstr("waited in vain"));
  EXPECT_THAT(error_of(reopen()), testing::HasSubstr("fill did not finish"));
}

TEST_F(FillAheadOfItsLog, Bug6601TakesNoOtherHistory) {
  history_.truncate(history_.last() - 2);
  store_->accept_term(2);
  store_->truncate(history_.last());
  store_->append(history_.extend(2, true, 20));
  EXPECT_FALSE(wait_for(*store_, store_->append(history_.extend(2, true, 20))));
  EXPECT_THAT(error_of(finished_.get()), testing::HasSubstr("was dropped"));
}

TEST_F(FillAheadOfItsLog, Bug6601DoesNotOpenAsAnEarlierReleaseLeftIt) {
  const Path short_log = scratch_ / "short";
  std::filesystem::create_directory(short_log);
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    std::error_code has_gone;  // a spare segment may be renamed meanwhile
    std::filesystem::copy(file, short_log, has_gone);
  }
  ASSERT_OK(wait_for(*store_, append_last()));
  ASSERT_OK(finished_.get());
  std::filesystem::copy(directory_ / "manifest", short_log);
  EXPECT_THAT(error_of(Store::open(short_log, {})), testing::HasSubstr("lacks entry"));
}

class SkippedSync : public PowerLoss, public testing::WithParamInterface<const char*> {};

TEST_P(SkippedSync, IsCaught) {
  const auto skips = [](const Operation& operation) {
    const bool is_sync = operation.call == Call::kSyncFile || operation.call == Call::kSyncDirectory;
    return is_sync && operation.name.starts_with(GetParam());
  };
  EXPECT_THAT(error_of(run(1, 3, skips)), testing::StartsWith("before call"));
}

INSTANTIATE_TEST_SUITE_P(Of, SkippedSync, testing::Values("log", "image", "manifest", "copy"));

}  // namespace
}  // namespace ccr::witness
