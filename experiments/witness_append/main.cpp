// The ways to make an append durable that were weighed for the witness, without its formats. In journal/,
// witness-disk.md, witness-submission.md and rack-bytes.md have the figures.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <CLI/CLI.hpp>
#include <condition_variable>
#include <deque>
#include <thread>

#include "base/mapping.h"
#include "base/time.h"
#include "bench/witness/append_load.h"
#include "witness/async_writer.h"

namespace ccr::bench {
namespace {

struct Way {
  std::string submit = "thread";
  std::string file = "prewritten";
  std::string sync = "fdatasync";
  size_t append_size = 2500;
  size_t alignment = 4096;
  size_t depth = 1;
  size_t file_size = 32 * kMiB;
};

// Groups the appends that wait into writes, and reports them durable in order. Subclasses submit the writes.
class RawLog : public Log {
 public:
  explicit RawLog(Way way) : way_(std::move(way)) {}

  virtual Result<> open(const Path& path) {
    const int flags = (way_.file == "buffered" ? 0 : O_DIRECT) | (way_.sync == "dsync" ? O_DSYNC : 0);
    file_ = CCR_TRY(open_file(path, O_WRONLY | O_CREAT | flags));
    bystander_ = CCR_TRY(open_file(path.parent_path().parent_path(), O_RDONLY));
    memory_ = CCR_TRY(Mapping::map(-1, kMiB));
    std::fill_n(memory_.data(), kMiB, 1);
    if (way_.file != "buffered" && ::fallocate(file_.get(), 0, 0, static_cast<off_t>(way_.file_size)) != 0) {
      return fail_errno("allocate");
    }
    for (size_t offset = 0; way_.file == "prewritten" && offset < way_.file_size; offset += kMiB) {
      CCR_TRY(write_at(file_.get(), {memory_.data(), kMiB}, offset));
    }
    return ::fsync(file_.get()) == 0 ? Result<>() : fail_errno("sync");
  }

  void append() override { ++staged_; }
  int wake_fd() const override { return event_.get(); }
  Result<uint64_t> poll() override {
    eventfd_t count = 0;
    ::eventfd_read(event_.get(), &count);
    return durable_.load();
  }

 protected:
  struct Write {
    uint64_t offset;
    size_t size;
    uint64_t through;
    bool done = false;
  };

  bool can_start() const { return taken_ < flushed_ && in_flight_.size() < way_.depth; }

  Write& start() {
    const size_t count = std::min(flushed_ - taken_, kMiB / way_.append_size);
    const size_t size = (count * way_.append_size + way_.alignment - 1) / way_.alignment * way_.alignment;
    if (way_.file == "prewritten" && end_ + size > way_.file_size) end_ = 0;
    return in_flight_.emplace_back(Write{std::exchange(end_, end_ + size), size, taken_ += count});
  }

  void perform(const Write& write) {
    CCR_CHECK(write_at(file_.get(), {memory_.data(), write.size}, write.offset));
    if (way_.sync == "fdatasync") CCR_CHECK(::fdatasync(file_.get()) == 0);
    if (way_.sync == "bystander") CCR_CHECK(::fdatasync(bystander_.get()) == 0);
  }

  void complete(Write& write) {
    write.done = true;
    for (; !in_flight_.empty() && in_flight_.front().done; in_flight_.pop_front())
      durable_ = in_flight_.front().through;
  }

  const Way way_;
  Fd file_;
  Fd bystander_;  // on ext4, syncing a clean file flushes the disk and skips the log's timestamps
  Fd event_{::eventfd(0, EFD_NONBLOCK)};
  Mapping memory_;
  uint64_t staged_ = 0;
  uint64_t flushed_ = 0;
  std::atomic<uint64_t> durable_ = 0;

 private:
  uint64_t taken_ = 0;
  uint64_t end_ = 0;
  std::deque<Write> in_flight_;
};

// A thread for each write that may be in flight.
class ThreadLog final : public RawLog {
 public:
  explicit ThreadLog(const Way& way) : RawLog(way) {
    for (size_t left = way.depth; left > 0; --left)
      threads_.emplace_back([this](const std::stop_token& stop) { run(stop); });
  }

  void flush() override {
    std::unique_lock lock(mutex_);
    if (std::exchange(flushed_, staged_) == staged_) return;
    lock.unlock();
    changed_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    for (std::unique_lock lock(mutex_); changed_.wait(lock, stop, [&] { return can_start(); }); lock.lock()) {
      Write& write = start();
      lock.unlock();
      perform(write);
      lock.lock();
      complete(write);
      lock.unlock();
      ::eventfd_write(event_.get(), 1);
    }
  }

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<std::jthread> threads_;
};

// The event loop writes and syncs. That saves two wake-ups, and leaves it deaf while the disk stalls.
class InlineLog final : public RawLog {
 public:
  using RawLog::RawLog;

  void flush() override {
    for (flushed_ = staged_; can_start();) {
      Write& write = start();
      perform(write);
      complete(write);
      ::eventfd_write(event_.get(), 1);
    }
  }
};

// The event loop submits, and the kernel completes through the eventfd.
class AioLog final : public RawLog {
 public:
  using RawLog::RawLog;

  Result<> open(const Path& path) override {
    if (::syscall(SYS_io_setup, way_.depth, &context_) != 0) return fail_errno("io_setup");
    return RawLog::open(path);
  }

  void flush() override {
    for (flushed_ = staged_; can_start();) {
      Write& write = start();
      iocb request{};
      request.aio_data = reinterpret_cast<uintptr_t>(&write);
      request.aio_rw_flags = way_.sync == "none" ? 0 : RWF_DSYNC;
      request.aio_lio_opcode = IOCB_CMD_PWRITE;
      request.aio_fildes = file_.get();
      request.aio_buf = reinterpret_cast<uintptr_t>(memory_.data());
      request.aio_nbytes = write.size;
      request.aio_offset = static_cast<int64_t>(write.offset);
      request.aio_flags = IOCB_FLAG_RESFD;
      request.aio_resfd = event_.get();
      iocb* requests = &request;
      CCR_CHECK(::syscall(SYS_io_submit, context_, 1, &requests) == 1);
    }
  }

  Result<uint64_t> poll() override {
    CCR_TRY(RawLog::poll());
    timespec no_wait{};
    for (io_event event{}; ::syscall(SYS_io_getevents, context_, 0, 1, &event, &no_wait) == 1;) {
      CCR_CHECK(event.res > 0);
      complete(*reinterpret_cast<Write*>(event.data));
    }
    return durable_.load();
  }

 private:
  aio_context_t context_ = 0;
};

// What ships: the event loop submits through io_uring, and a kernel worker makes the call.
class RingLog final : public RawLog {
 public:
  using RawLog::RawLog;

  Result<> open(const Path& path) override {
    if (!ring_) return fail("io_uring is refused here");
    if (way_.depth != 1 || way_.sync != "fdatasync") return fail("a ring takes neither --depth nor --sync");
    return RawLog::open(path);
  }

  void flush() override {
    flushed_ = staged_;
    if (!can_start()) return;
    write_ = &start();
    CCR_CHECK(ring_->start(file_.get(), {memory_.data(), write_->size}, write_->offset));
  }

  Result<uint64_t> poll() override {
    CCR_TRY(RawLog::poll());
    if (const std::optional<int> result = ring_->take_result()) {
      CCR_CHECK(*result > 0);
      complete(*write_);
    }
    return durable_.load();
  }

 private:
  std::unique_ptr<witness::AsyncWriter> ring_ = witness::open_ring_writer(event_.get());
  Write* write_ = nullptr;
};

}  // namespace
}  // namespace ccr::bench

int main(int argc, char** argv) {
  using namespace ccr::bench;
  CLI::App app("Compares ways to make an append durable");
  AppendLoad load;
  Way way;
  load.add_options(app);
  app.add_option("--submit", way.submit)->check(CLI::IsMember({"thread", "inline", "aio", "ring"}));
  app.add_option("--file", way.file)->check(CLI::IsMember({"prewritten", "allocated", "buffered"}));
  app.add_option("--sync", way.sync, "none is not durable, and shows what the flush costs")
      ->check(CLI::IsMember({"fdatasync", "dsync", "bystander", "none"}));
  app.add_option("--alignment", way.alignment)->check(CLI::IsMember({512, 4096}));
  app.add_option("--size", way.append_size, "Bytes of each append")->check(CLI::Range(1, 1 << 19));
  app.add_option("--depth", way.depth, "Writes in flight")->check(CLI::Range(1, 8));
  CLI11_PARSE(app, argc, argv);
  const ccr::Result<> done = load.run([&](const ccr::Path& path) -> ccr::Result<std::unique_ptr<Log>> {
    std::unique_ptr<RawLog> log;
    if (way.submit == "aio") {
      log = std::make_unique<AioLog>(way);
    } else if (way.submit == "ring") {
      log = std::make_unique<RingLog>(way);
    } else if (way.submit == "inline") {
      log = std::make_unique<InlineLog>(way);
    } else {
      log = std::make_unique<ThreadLog>(way);
    }
    CCR_TRY(log->open(path));
    return log;
  });
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}
