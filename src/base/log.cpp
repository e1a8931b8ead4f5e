#include "base/log.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <ctime>

#include "base/bytes.h"
#include "base/thread.h"

namespace ccr {
namespace {

constexpr size_t kMaxQueuedBytes = 4 * kMiB;  // and as much again that is being written
constexpr Duration kAbortAfter = 200ms;

// Returns what could not be written.
std::string_view write_out(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(STDOUT_FILENO, text.data(), text.size());
    if (count < 0 && errno != EAGAIN && errno != EINTR) break;
    pollfd output{STDOUT_FILENO, POLLOUT, 0};
    if (count < 0) ::poll(&output, 1, -1);
    text.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return text;
}

class LogQueue final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_for_ever() {
    ::pthread_setname_np(::pthread_self(), "log");
    for (std::unique_lock lock(mutex_);;) {
      filled_.wait(lock, [this] { return !queued_.empty(); });
      const std::string batch = std::exchange(queued_, {});
      if (std::exchange(overflowed_, false)) report_loss();
      writing_ = true;
      lock.unlock();
      const auto lost = std::ranges::count(write_out(batch), '\n');
      lock.lock();
      writing_ = false;
      count_loss(lost);
      written_.notify_all();
    }
  }

  void drain(Duration patience) {
    std::unique_lock lock(mutex_);
    written_.wait_for(lock, patience, [this] { return queued_.empty() && !writing_; });
  }

  uint64_t dropped() const { return dropped_; }

 private:
  // Once a line is dropped all are, until the queue is taken. That makes one gap, and one report.
  void sink_it_(const spdlog::details::log_msg& line) override {
    overflowed_ |= queued_.size() >= kMaxQueuedBytes;
    if (overflowed_) return count_loss(1);
    report_loss();
    add(line);
    filled_.notify_one();
  }
  void flush_() override {}

  void add(const spdlog::details::log_msg& line) {
    spdlog::memory_buf_t text;
    formatter_->format(line, text);
    queued_.append(text.data(), text.size());
  }

  void count_loss(uint64_t lines) {
    dropped_ += lines;
    unreported_ += lines;
  }

  void report_loss() {
    if (unreported_ == 0) return;
    const std::string text = fmt::format("dropped {} lines that the log did not take ({} so far)",
                                         std::exchange(unreported_, 0), dropped());
    add({"", spdlog::level::warn, text});
  }

  std::condition_variable filled_;
  std::condition_variable written_;
  std::string queued_;
  bool overflowed_ = false;
  bool writing_ = false;
  uint64_t unreported_ = 0;
  std::atomic<uint64_t> dropped_ = 0;
};

std::atomic<LogQueue*> running_queue = nullptr;  // its thread keeps it for the life of the process

}  // namespace

Result<> queue_log() {
  const auto queue = std::make_shared<LogQueue>();
  CCR_TRY(start_detached_thread([queue] { queue->write_for_ever(); }));
  running_queue = queue.get();
  spdlog::default_logger()->sinks() = {queue};
  static const std::terminate_handler describe_and_abort = std::set_terminate([] {
    prepare_to_abort();
    describe_and_abort();
  });
  return {};
}

void drain_log(Duration patience) {
  if (LogQueue* queue = running_queue) queue->drain(patience);
}

uint64_t dropped_log_lines() {
  const LogQueue* queue = running_queue;
  return queue == nullptr ? 0 : queue->dropped();
}

void prepare_to_abort() {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGABRT;
  const itimerspec soon{.it_interval = {}, .it_value = {0, kAbortAfter.count()}};
  timer_t timer{};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) ::timer_settime(timer, 0, &soon, nullptr);
  drain_log(kAbortAfter / 4);
}

}  // namespace ccr
