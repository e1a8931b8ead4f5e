// A whole copy can be fenced and read, however little room its disk has.
#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/manifest.h"

namespace ccr::witness {
namespace {

using Call = SimulatedDisk::Call;
using Operation = SimulatedDisk::Operation;
using Verdict = SimulatedDisk::Verdict;
using testing::HasSubstr;

// What a file has can be written again, and nothing can be added.
Verdict refuse_new_blocks(const Operation& operation) {
  const bool is_in_log = operation.call == Call::kWrite && operation.name.starts_with("log-");
  return {(operation.call == Call::kWrite && !is_in_log) || operation.call == Call::kAllocate ? ENOSPC : 0};
}

class FullDisk : public StoreTest {
 protected:
  static inline const Options kLongLog{.open_async_writer = open_no_writer};
  static inline const Options kShortLog{.log_limit = kTinyLog.log_limit, .open_async_writer = open_no_writer};

  uint64_t log_end() const {
    uint64_t end = 0;
    for (const auto& [name, contents] : read_files(directory_)) {
      const auto last = std::find_if(contents.rbegin(), contents.rend(), std::identity());
      if (name.starts_with("log-")) end += contents.rend() - last;
    }
    return end;
  }
};

TEST_F(FullDisk, TakesNewTermsAndAnyNumberOfTests) {
  store_ = create_filled(directory_, history_, kLongLog).value();
  const SimulatedDisk disk(directory_, refuse_new_blocks);
  ASSERT_EQ(append_epochs(*store_, history_, 1000).error().code, ENOSPC);
  for (protocol::Term term = 2; term < 6; ++term) {
    ASSERT_EQ(reopen(kLongLog).value().term, term == 2 ? 0 : term - 1);
    store_->save_record({test_spec()});
    ASSERT_OK(wait_for(*store_, store_->accept_term(term)));
  }
  std::set<uint64_t> ends;
  for (int round = 0; round < 2; ++round) {  // the first may use up what entries have left of the segment
    ASSERT_OK(reopen(kLongLog));
    for (int left = 20; left > 0; --left) ASSERT_OK(wait_for(*store_, store_->accept_term(5)));
    ASSERT_OK(check_snapshot(*store_, history_, history_.last() - 1));
    close();
    ends.insert(log_end());
  }
  EXPECT_EQ(ends.size(), 1U);
}

TEST_F(FullDisk, TakesNoEntryUntilItsRecordIsSaved) {
  for (const bool is_freed : {false, true}) {
    History history(1);
    store_ = create_filled(directory_, history, kLongLog).value();
    std::atomic<bool> is_full = true;
    std::atomic<int> tries = 0;
    const SimulatedDisk disk(directory_, [&](const Operation& operation) {
      const bool is_record = operation.name.starts_with("record");
      tries += static_cast<int>(is_record && operation.call == Call::kCreate);
      return Verdict{is_full && is_record && operation.call == Call::kWrite ? ENOSPC : 0};
    });
    for (const int count : {1, 2}) {  // the second begins once the first has failed
      store_->save_record({test_spec()});
      ASSERT_TRUE(eventually([&] { return tries == count; }));
    }
    ASSERT_OK(wait_for(*store_, store_->accept_term(1)));
    is_full = !is_freed;
    EXPECT_THAT(error_of(append_epochs(*store_, history, 1)),
                HasSubstr(is_freed ? "no error" : "No space left"));
    EXPECT_EQ(std::filesystem::exists(directory_ / "record"), is_freed);
    store_.reset();
    ASSERT_OK(Store::destroy(directory_));
  }
}

TEST_F(FullDisk, PutsAMergeOffAndGivesItsRoomBack) {
  for (const std::string full_at : {"image", "manifest"}) {
    History history(1);
    store_ = create_filled(directory_, history, kLongLog).value();
    ASSERT_OK(append_epochs(*store_, history, 100));
    close();
    const uint64_t size = std::filesystem::file_size(directory_ / "image");
    std::atomic<int> writes_that_fit = full_at == "image" ? 2 : 0;
    std::atomic<bool> was_refused = false;
    const SimulatedDisk disk(directory_, [&](const Operation& operation) {
      if (operation.call != Call::kWrite || !operation.name.starts_with(full_at) || --writes_that_fit >= 0)
        return Verdict{};
      was_refused = true;
      return Verdict{ENOSPC};
    });
    ASSERT_OK(reopen(kShortLog));
    ASSERT_TRUE(eventually([&] { return was_refused || !append_epochs(*store_, history, 1); }));
    ASSERT_TRUE(eventually([&] { return std::filesystem::file_size(directory_ / "image") == size; }));
    ASSERT_OK(wait_for(*store_, store_->accept_term(1)));
    ASSERT_OK(check_snapshot(*store_, history, history.last()));

    writes_that_fit = INT32_MAX;
    ASSERT_TRUE(eventually([&] {
      return append_epochs(*store_, history, 5) &&
             Manifest::load({directory_})->checkpoint.position.index > History::kFirst;
    }));
    ASSERT_OK(check_snapshot(*store_, history, history.last()));
    store_.reset();
    ASSERT_OK(Store::destroy(directory_));
  }
}

// More changes than the sorters' memory holds, in more stripes than one pass over the log builds.
TEST_F(FullDisk, IsReadAndMergedWithoutScratchFiles) {
  constexpr BlockNumber kBlocks = 600;
  constexpr PageNumber kPages = kBlocks * kPagesPerBlock;
  store_ = Store::create(directory_, test_member(), test_spec(kPages * kPageSize), kLongLog).value();
  ASSERT_OK(store_->seed({}));
  ASSERT_OK(store_->put({.first = 0, .count = kBlocks}));
  ASSERT_OK(store_->finish());
  std::map<PageNumber, Bytes> pages;
  std::mt19937_64 random(1);
  const auto any_page = [&] { return random() % (kBlocks / 16) * 16 * kPagesPerBlock + 250 + random() % 12; };
  const auto write = [&](codec::DeltaWriter& writer) {
    for (int left = 100; left > 0; --left) {
      const PageNumber page = any_page();
      const Bytes before = pages.contains(page) ? pages[page] : Bytes(kPageSize);
      Bytes& after = pages[page] = before;
      std::ranges::rotate(after,
                          after.begin() + 24);  // its patch goes wrong at any other point of the history
      after.front() = random() | 1;
      if (left % 8 == 0) {
        writer.page(page, before.data(), after.data());
      } else {
        writer.whole(page, after.data());
      }
    }
    const PageNumber first = any_page();
    pages.erase(pages.lower_bound(first), pages.lower_bound(first + 4));
    writer.zero(first, 4);
  };
  protocol::Position last;
  const auto append = [&](int count) {
    Ticket ticket = 0;
    for (; count > 0; --count) {
      const auto entry = protocol::Entry::after(last, 1, true, encode_delta(write, kPages), {});
      last = entry.position;
      ticket = store_->append(entry);
    }
    store_->release(last.index);
    return wait_for(*store_, ticket);
  };
  const auto check = [&]() -> Result<> {
    std::mutex mutex;
    std::map<PageNumber, Bytes> found;
    const std::unique_ptr<image::Snapshot> snapshot = CCR_TRY(store_->snapshot(last.index));
    CCR_TRY(snapshot->walk([&](BlockNumber block, const uint8_t* contents) {
      const std::scoped_lock lock(mutex);
      for (PageNumber page = block * kPagesPerBlock; page < (block + 1) * kPagesPerBlock; ++page) {
        if (contents[0] != 0) found[page] = Bytes(contents, contents + kPageSize);
        contents += kPageSize;
      }
      return Result<>();
    }));
    return found == pages ? Result<>() : fail("the pages differ");
  };
  ASSERT_OK(append(150));
  close();

  std::atomic<int> refusals = 0;
  std::atomic<bool> is_full = true;
  const SimulatedDisk disk(directory_, [&](const Operation& operation) {
    if (!operation.name.starts_with("#")) return Verdict{};  // as Linux names a file that has none
    ++refusals;
    return Verdict{is_full ? ENOSPC : 0};
  });
  ASSERT_OK(reopen(kLongLog));
  ASSERT_OK(check());
  ASSERT_GT(refusals.exchange(0), 0);

  for (const uint64_t spare : {kGiB, 4 * kKiB}) {  // all of the changes, and some
    const auto loan = std::make_shared<int>();
    Options options = kLongLog;
    options.borrow_memory = [&] { return [loan, spare](uint64_t bytes) { return bytes <= spare; }; };
    ASSERT_OK(reopen(options));
    is_full = spare == kGiB;
    ASSERT_OK(check());
    EXPECT_EQ(refusals.exchange(0) == 0, is_full);
    EXPECT_EQ(loan.use_count(), 1);
  }
  is_full = true;
  ASSERT_OK(reopen(kShortLog));
  ASSERT_TRUE(
      eventually([&] { return !append(1) || Manifest::load({directory_})->checkpoint.position.index > 0; }));
  EXPECT_GT(refusals, 0);
  ASSERT_OK(store_->poll());
  ASSERT_OK(check());
  close();
}

TEST_F(FullDisk, PassesAProbeThatAReadOnlyDiskFails) {
  store_ = create_filled(directory_, history_, kLongLog).value();
  for (const int error : {0, ENOSPC, EROFS}) {
    const SimulatedDisk disk(directory_, [&](const Operation&) { return Verdict{error}; });
    ASSERT_OK(store_->poll());
    store_->probe();
    ASSERT_TRUE(eventually([&] { return !store_->is_probing(); }));
  }
  ASSERT_TRUE(eventually([&] { return !store_->poll(); }));
  EXPECT_EQ(store_->poll().error().code, EROFS);
}

}  // namespace
}  // namespace ccr::witness
