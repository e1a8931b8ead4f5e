// Damaged files, and a disk that is full, broken or stalled.
#include <fcntl.h>

#include <future>

#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/frame.h"
#include "witness/manifest.h"

namespace ccr::witness {
namespace {

using Call = SimulatedDisk::Call;
using testing::HasSubstr;

class Damage : public StoreTest {
 protected:
  // A log of several segments that has fallen quiet, so that an empty batch ends it.
  void SetUp() override {
    store_ = create_filled(directory_, history_, {}).value();
    store_->save_record({test_spec()});
    ASSERT_OK(append_epochs(*store_, history_, 40));
    store_->release(history_.last());
    const Path copy = scratch_ / "so-far";
    ASSERT_TRUE(eventually([&] {
      if (!std::filesystem::exists(directory_ / "record")) return false;
      write_files(copy, read_files(directory_));
      const Result<Store::Opened> opened = Store::open(copy, {});
      return opened && opened->recovered.base.index == history_.last();
    }));
    close();
    files_ = read_files(directory_);
  }

  // Whether the copy was refused, or else its record, which etcd can replace. One that opens must be whole.
  bool is_refused(const FileContents& files) {
    write_files(directory_, files);
    const Result<Recovered> recovered = reopen();
    if (!recovered) return true;
    EXPECT_EQ(error_of(check_snapshot(*store_, history_, history_.last())), "no error");
    close();
    return !recovered->record;
  }

  FileContents files_;
};

TEST_F(Damage, ToAnyFrameButTheSealIsRefused) {
  int accepted = 0;
  for (auto& [name, contents] : files_) {
    for (size_t offset = 0; offset < contents.size(); offset += kSectorSize) {
      const ByteView rest = ByteView(contents).subspan(offset);
      for (const FrameType& type : {kManifestFrame, kRecordFrame, kSegmentFrame, kBatchFrame, kBlockFrame}) {
        const std::optional<uint64_t> size = frame_size(type, rest);
        if (!size) continue;
        SCOPED_TRACE(fmt::format("{} at {}", name, offset));
        uint8_t& victim = contents[offset + history_.below(offset % 3 == 0 ? kFrameHeaderSize : *size)];
        victim ^= 4;
        if (!is_refused(files_)) ++accepted;
        victim ^= 4;
      }
    }
  }
  EXPECT_LE(accepted, 2) << "the seal, and the header of a segment that is not in use yet";
}

TEST_F(Damage, ThatZeroesTheMiddleOfTheLogIsNotATornTail) {
  for (auto& [name, contents] : files_) {
    if (!name.starts_with("log") || !frame_size(kBatchFrame, ByteView(contents).subspan(kSectorSize)))
      continue;
    FileContents damaged = files_;
    std::fill_n(damaged[name].begin() + kSectorSize, kSectorSize, 0);
    EXPECT_TRUE(is_refused(damaged)) << name;
  }
}

TEST_F(Damage, ThatShortensOrRemovesFilesLosesNothingSilently) {
  FileContents without_newest = files_;
  for (const auto& [name, contents] : files_) {
    const bool is_unused =
        name.starts_with("log") && !frame_size(kBatchFrame, ByteView(contents).subspan(kSectorSize));
    FileContents damaged = files_;
    for (const size_t size : {contents.size() - 1, contents.size() / 2, size_t{0}}) {
      damaged[name].resize(size);
      EXPECT_TRUE(is_refused(damaged) || is_unused) << name << " cut to " << size;
    }
    damaged.erase(name);
    EXPECT_TRUE(is_refused(damaged) || is_unused) << name;
  }
  without_newest.erase(without_newest.upper_bound("log-00000001"), without_newest.find("manifest"));
  EXPECT_TRUE(is_refused(without_newest));
}

TEST_F(Damage, FromALaterVersionIsNamed) {
  files_["manifest"][4] = 3;
  write_files(directory_, files_);
  EXPECT_THAT(error_of(reopen()), HasSubstr("version 3"));
  EXPECT_EQ(reopen().error().code, ENOTSUP) << "a host keeps such a copy";
}

TEST_F(StoreTest, DamageDeepInALargeCopyIsFoundAfterItOpens) {
  constexpr BlockNumber kBlocks = 40;
  store_ = Store::create(directory_, test_member(), test_spec(kBlocks * kBlockSize), {}).value();
  ASSERT_OK(store_->seed({}));
  for (BlockNumber block = 0; block < kBlocks; ++block) {
    ASSERT_OK(store_->put({.first = block, .encoded = Blob(Bytes(kBlockSize, 1))}));
  }
  ASSERT_OK(store_->finish());
  close();
  ASSERT_OK(write_at(open_file(directory_ / "image", O_WRONLY)->get(), as_bytes("rot"), 2 * kBlockSize));
  ASSERT_OK(reopen());
  EXPECT_THAT(error_of(wait_for(*store_, 1)), HasSubstr("block 1 of"));
}

// The check takes 10 s to reach the damage that ends it.
TEST_F(StoreTest, TheCheckOfALargeCopyKeepsNoMergedSegment) {
  constexpr BlockNumber kBlocks = 160;
  store_ = Store::create(directory_, test_member(), test_spec(kBlocks * kBlockSize), {}).value();
  ASSERT_OK(store_->seed({}));
  for (BlockNumber block = 0; block < kBlocks; ++block)
    ASSERT_OK(store_->put({.first = block, .encoded = Blob(Bytes(kBlockSize, 1))}));
  ASSERT_OK(store_->finish());
  close();
  ASSERT_OK(
      write_at(open_file(directory_ / "image", O_WRONLY)->get(), as_bytes("rot"), kBlocks * kBlockSize));
  ASSERT_OK(reopen(kTinyLog));
  for (protocol::Position last; std::filesystem::exists(directory_ / "log-00000000");) {
    const auto entry = protocol::Entry::after(last, 1, true, {}, {});
    store_->release(std::exchange(last, entry.position).index);
    ASSERT_OK(wait_for(*store_, store_->append(entry)));
    std::this_thread::sleep_for(1ms);
  }
}

TEST_F(StoreTest, ACreateThatFailsLeavesNothing) {
  const SimulatedDisk disk(directory_, [](const SimulatedDisk::Operation& operation) {
    return SimulatedDisk::Verdict{operation.call == Call::kAllocate ? ENOSPC : 0};
  });
  EXPECT_THAT(error_of(Store::create(directory_, test_member(), test_spec(), {})),
              HasSubstr("No space left"));
  EXPECT_FALSE(std::filesystem::exists(directory_));
}

class BadDisk : public StoreTest, public testing::WithParamInterface<bool> {
 protected:
  static Options options(Options base) {
    base.open_async_writer = GetParam() ? open_simulated_writer : open_no_writer;
    return base;
  }
};

INSTANTIATE_TEST_SUITE_P(AsyncWrites, BadDisk, testing::Bool());

// From the chosen call on, nothing more fits.
TEST_P(BadDisk, AFullDiskIsFinalAndLosesNothing) {
  for (int calls_that_fit = 0; calls_that_fit < 150; calls_that_fit += 5) {
    SCOPED_TRACE(calls_that_fit);
    History history(calls_that_fit);
    store_ = create_filled(directory_, history, options(kTinyLog)).value();
    {
      std::atomic<int> left = calls_that_fit;
      const SimulatedDisk disk(directory_, [&](const SimulatedDisk::Operation& operation) {
        return SimulatedDisk::Verdict{operation.call != Call::kUnlink && --left < 0 ? ENOSPC : 0};
      });
      const Result<> appended = append_epochs(*store_, history, 1000);
      ASSERT_FALSE(appended);
      EXPECT_EQ(appended.error().code, ENOSPC) << appended.error().message;
      left = INT32_MAX;
      EXPECT_THAT(error_of(wait_for(*store_, store_->accept_term(2))), HasSubstr("No space left"));
      close();
    }
    ASSERT_OK(reopen());
    ASSERT_OK(check_snapshot(*store_, history, history.last() - 1));
    store_.reset();
    ASSERT_OK(Store::destroy(directory_));
  }
}

TEST_P(BadDisk, AStalledDiskBlocksNoCallOfTheEventLoop) {
  store_ = create_filled(directory_, history_, options({.quick_write = 1s})).value();
  store_->set_may_wait(false);
  ASSERT_OK(append_epochs(*store_, history_, 3));
  std::promise<void> recovery;
  const std::future<void> recovered = recovery.get_future();
  std::atomic<bool> stalled = false;
  const SimulatedDisk disk(directory_, [&](const SimulatedDisk::Operation&) {
    stalled = true;
    recovered.wait();
    return SimulatedDisk::Verdict{};
  });
  for (int round = 0; round < 20; ++round) {
    store_->append(history_.extend(1, true, 3));
    store_->save_record({test_spec()});
    store_->flush();
    store_->release(history_.last());
    EXPECT_TRUE(eventually([&] { return stalled.load(); }));
  }
  EXPECT_EQ(store_->poll().value(), 3U);
  EXPECT_GT(store_->queued_bytes(), 0U);
  store_.reset();
  recovery.set_value();
  ASSERT_OK(Store::destroy(directory_));
}

}  // namespace
}  // namespace ccr::witness
