// The kernel's asynchronous writes, and how a store uses them.
#include <fcntl.h>
#include <linux/io_uring.h>
#include <sys/eventfd.h>
#include <sys/file.h>

#include <future>

#include "tests/witness/fixture.h"
#include "witness/direct_file.h"
#include "witness/folder.h"

namespace ccr::witness {
namespace {

class Ring : public StoreTest {
 protected:
  void SetUp() override {
    io_uring_params layout{};
    if (!Fd(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &layout))))
      GTEST_SKIP() << "io_uring is refused here";
    ASSERT_TRUE(writer_);
  }

  std::optional<int> write(int fd, ByteView bytes, uint64_t offset) {
    EXPECT_TRUE(writer_->start(fd, bytes, offset));
    eventfd_t count = 0;
    EXPECT_EQ(::eventfd_read(event_.get(), &count), 0);
    return writer_->take_result();
  }

  const Fd event_{::eventfd(0, 0)};
  const std::unique_ptr<AsyncWriter> writer_ = open_ring_writer(event_.get());
};

TEST_F(Ring, SignalsEachWriteAndReportsItOnce) {
  const Fd file = open_file(scratch_ / "file", O_WRONLY | O_CREAT).value();
  Bytes expected;
  for (uint8_t turn = 1; turn <= 5; ++turn) {
    const Bytes bytes(turn * kSectorSize, turn);
    EXPECT_EQ(write(file.get(), bytes, expected.size()), static_cast<int>(bytes.size()));
    EXPECT_EQ(writer_->take_result(), std::nullopt);
    append(expected, bytes);
  }
  EXPECT_EQ(read_file(scratch_ / "file", kMiB).value(), expected);
}

TEST_F(Ring, LeavesNoPageUnwritten) {
  const Fd file = open_file(scratch_ / "file", O_WRONLY | O_CREAT).value();
  const auto unwritten_pages = [&] {
    constexpr long kCachestat = 451;        // Debian 12's headers lack it
    const std::array<uint64_t, 2> range{};  // the whole file
    std::array<uint64_t, 5> pages{};        // cached, dirty, being written, and so on
    ::syscall(kCachestat, file.get(), range.data(), pages.data(), 0);
    return pages[1] + pages[2];
  };
  const Bytes bytes(64 * kKiB, 1);
  ASSERT_TRUE(write_at(file.get(), bytes, 0));
  if (unwritten_pages() == 0) GTEST_SKIP() << "this kernel or file system shows no dirty pages";
  EXPECT_EQ(write(file.get(), bytes, 0), static_cast<int>(bytes.size()));
  EXPECT_EQ(unwritten_pages(), 0);
}

TEST_F(Ring, ReportsAnErrorAndGoesOn) {
  const Bytes bytes(kSectorSize, 1);
  EXPECT_EQ(write(open_file(scratch_ / "file", O_RDONLY | O_CREAT)->get(), bytes, 0), -EBADF);
  EXPECT_EQ(write(open_file(scratch_ / "file", O_WRONLY)->get(), bytes, 0), static_cast<int>(kSectorSize));
}

TEST_F(Ring, CanBeAwaitedAfterTheThreadThatStartedItHasEnded) {
  const Fd file = open_file(scratch_ / "file", O_WRONLY | O_CREAT).value();
  const Bytes bytes(kSectorSize, 1);
  ASSERT_TRUE(std::async(std::launch::async, [&] { return writer_->start(file.get(), bytes, 0); }).get());
  writer_->wait();
  EXPECT_THAT(writer_->take_result().value(), testing::AnyOf(kSectorSize, -ECANCELED, -EINTR));
}

TEST_F(Ring, CarriesMostOfASteadyLog) {
  static std::atomic<int> started;
  struct Counting final : AsyncWriter {
    bool start(int fd, ByteView bytes, uint64_t offset) override {
      ++started;
      return real->start(fd, bytes, offset);
    }
    std::optional<int> take_result() override { return real->take_result(); }
    void wait() override { real->wait(); }
    std::unique_ptr<AsyncWriter> real;
  };
  const auto open_counting = [](int event_fd) -> std::unique_ptr<AsyncWriter> {
    auto counting = std::make_unique<Counting>();
    counting->real = open_ring_writer(event_fd);
    return counting;
  };
  store_ = create_filled(directory_, history_, {.open_async_writer = open_counting}).value();
  ASSERT_OK(append_epochs(*store_, history_, 300));
  EXPECT_GT(started, 150);
  ASSERT_OK(reopen());
  ASSERT_OK(check_snapshot(*store_, history_, history_.last()));
}

// A write in flight keeps its file open, and so locked, after its process has died.
TEST_F(StoreTest, OpeningWaitsForWhoeverStillHasASegmentLocked) {
  store_ = create_filled(directory_, history_, {}).value();
  const Path segment = Folder{directory_}.segment(0);
  const auto is_locked = [&] { return ::flock(open_file(segment, O_RDONLY)->get(), LOCK_SH | LOCK_NB) != 0; };
  EXPECT_TRUE(is_locked());
  close();

  std::optional<DirectFile> straggler = DirectFile::open(segment, O_WRONLY).value();
  ASSERT_OK(straggler->lock());
  std::future<Result<Recovered>> opened = std::async(std::launch::async, [&] { return reopen(); });
  EXPECT_EQ(opened.wait_for(100ms), std::future_status::timeout);
  straggler.reset();
  ASSERT_OK(opened.get());
  EXPECT_TRUE(is_locked());
}

}  // namespace
}  // namespace ccr::witness
