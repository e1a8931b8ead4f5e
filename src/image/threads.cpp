#include "image/threads.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/bytes.h"
#include "base/cores.h"
#include "base/priority.h"
#include "base/thread.h"

namespace ccr::image {
namespace {

constexpr size_t kMinWorkers = 2;
constexpr size_t kMaxWorkers = 16;
constexpr uint64_t kBytesWorthAWorker = 32 * kMiB;  // more grow with the square root of the size

class Disposer {
 public:
  static Disposer& instance() {
    static auto* const disposer = new Disposer;  // never destroyed, so that an exit does not wait for it
    return *disposer;
  }

  Result<> start() {
    const std::lock_guard lock(mutex_);
    if (!started_) CCR_TRY(start_detached_thread([this] { run(); }));
    started_ = true;
    return {};
  }

  void add(std::shared_ptr<const void> owner) {
    const std::lock_guard lock(mutex_);
    CCR_CHECK(started_);
    waiting_.push_back(std::move(owner));
    added_.notify_one();
  }

 private:
  void run() {
    for (;;) take().reset();
  }

  std::shared_ptr<const void> take() {
    std::unique_lock lock(mutex_);
    added_.wait(lock, [this] { return !waiting_.empty(); });
    std::shared_ptr<const void> owner = std::move(waiting_.front());
    waiting_.pop_front();
    return owner;
  }

  std::mutex mutex_;
  bool started_ = false;
  std::condition_variable added_;
  std::deque<std::shared_ptr<const void>> waiting_;
};

}  // namespace

size_t worker_count() { return std::clamp(count_usable_cores() / 2, kMinWorkers, kMaxWorkers); }

size_t worker_count(uint64_t resident_bytes) {
  return std::clamp<size_t>(std::lround(std::sqrt(resident_bytes / kBytesWorthAWorker)), 1, worker_count());
}

Result<> repeat_in_parallel(Priority priority, const std::function<Result<bool>()>& step, size_t count) {
  Result<> outcome;
  std::atomic<bool> failed = false;
  const auto work = [&] {
    if (priority == Priority::kLow) lower_priority();
    Result<bool> more = true;
    while (more && *more && !failed) more = step();
    if (!more && !failed.exchange(true)) outcome = tl::unexpected(more.error());
  };
  for (std::jthread& thread : CCR_TRY(start_threads(count, work))) thread.join();
  return outcome;
}

Result<> prepare_disposal() { return Disposer::instance().start(); }

void dispose(std::shared_ptr<const void> owner) { Disposer::instance().add(std::move(owner)); }

}  // namespace ccr::image
