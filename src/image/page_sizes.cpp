#include "image/page_sizes.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "base/huge_page.h"
#include "base/thread.h"
#include "base/time.h"
#include "image/huge_pages.h"
#include "image/threads.h"

namespace ccr::image {
namespace {

constexpr size_t kMaxGuesses = 64;
constexpr size_t kMinGuesses = 4;
// They last as long as the fill. Starting one takes the process's mmap lock, behind every allocation under
// way and in front of every standby's event loop.
constexpr size_t kGuessers = 4;
constexpr size_t kMaxPagesAtOnce = 8;  // each call first waits for all cores to drain their lists of pages
constexpr int kTimeForEachWait =
    16;  // the fill waits for one of its own only while it has waited this little

}  // namespace

// Shared with the threads that guess.
class PageSizes::Plan : public std::enable_shared_from_this<Plan> {
 public:
  Plan(const MappedImage& target, Allocate allocate)
      : base_(target.hold(0)),
        allocate_(std::move(allocate)),
        sizes_(target.image()->size() / kHugePageSize) {}

  bool choose(size_t own, bool dense, const MappedImage& target) {
    if (own >= sizes_.size()) return false;
    std::unique_lock lock(mutex_);
    dense_run_ = dense ? dense_run_ + 1 : 0;
    const size_t guesses = std::min(dense_run_ / kBlocksPerHugePage, kMaxGuesses);
    const bool wanted = dense && target.has_room((guesses + 1) * kHugePageSize);
    aim(own + 1, wanted ? guesses : 0);

    const Time now = Clock::now();
    if (began_ == Time{}) began_ = now;
    if (sizes_[own] == Size::kOpen && (!wanted || kTimeForEachWait * waited_ > now - began_)) {
      sizes_[own] = Size::kSmall;
    }
    if (sizes_[own] == Size::kOpen) allocate(own, own + 1, lock);
    allocated_.wait(lock, [&] { return sizes_[own] != Size::kAllocating; });
    waited_ += Clock::now() - now;
    return sizes_[own] == Size::kHuge;
  }

  // Takes a few off the front of `run`, which threads may share. False once it can take no more.
  bool reserve_some(HugeRun& run, const MappedImage& target) {
    std::unique_lock lock(mutex_);
    const size_t first = std::min(run.first, sizes_.size());
    const size_t limit = first + std::min({run.count, kMaxPagesAtOnce, sizes_.size() - first});
    size_t end = first;
    while (end < limit && sizes_[end] == Size::kOpen) ++end;
    if (stopped_ || end == first || !target.has_room(kMaxGuesses * kHugePageSize)) return false;
    run = {end, run.count - (end - first)};
    allocate(first, end, lock);
    return true;
  }

  bool is_huge(size_t page) {
    const std::lock_guard lock(mutex_);
    return page < sizes_.size() && sizes_[page] == Size::kHuge;
  }

  void stop() {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    aimed_.notify_all();
  }

 private:
  enum class Size : uint8_t { kOpen, kAllocating, kHuge, kSmall };

  // At the far half of the guesses, since the fill would have to wait for the near one.
  void aim(size_t first, size_t guesses) {
    end_ = std::min(first + guesses, sizes_.size());
    first_ = guesses < kMinGuesses ? end_ : std::min(first + guesses / 2, end_);
    if (first_ == end_) return;
    aimed_.notify_one();
    if (guessers_ == kGuessers) return;
    ++guessers_;
    std::ignore =
        start_detached_thread([plan = shared_from_this()] { plan->guess(); });  // else small pages do
  }

  // The furthest first.
  void guess() {
    std::unique_lock lock(mutex_);
    while (!stopped_) {
      size_t end = end_;
      while (end > first_ && sizes_[end - 1] != Size::kOpen) --end;
      size_t first = end;
      while (first > first_ && sizes_[first - 1] == Size::kOpen && end - first < kMaxPagesAtOnce) --first;
      if (first < end) {
        allocate(first, end, lock);
      } else {
        aimed_.wait(lock);
      }
    }
  }

  void allocate(size_t first, size_t end, std::unique_lock<std::mutex>& lock) {
    const std::span<Size> sizes = std::span(sizes_).subspan(first, end - first);
    std::ranges::fill(sizes, Size::kAllocating);
    lock.unlock();
    allocate_(base_.get() + first * kHugePageSize, sizes.size());
    lock.lock();
    std::ranges::fill(sizes, Size::kHuge);
    allocated_.notify_all();
  }

  const std::shared_ptr<uint8_t> base_;
  const Allocate allocate_;

  std::mutex mutex_;
  std::condition_variable aimed_;
  std::condition_variable allocated_;
  std::vector<Size> sizes_;  // for each huge page's worth
  size_t first_ = 0;         // the huge pages to guess at
  size_t end_ = 0;
  size_t dense_run_ = 0;  // of blocks, in the order of their arrival
  size_t guessers_ = 0;
  bool stopped_ = false;
  Time began_{};
  Duration waited_{};
};

PageSizes::PageSizes(const MappedImage& target)
    : PageSizes(target, [image = target.image(), base = target.address(0)](uint8_t* address, size_t count) {
        allocate_huge_pages(*image, (address - base) / kHugePageSize, count, address);
      }) {}

PageSizes::PageSizes(const MappedImage& target, Allocate allocate)
    : target_(target), plan_(std::make_shared<Plan>(target, std::move(allocate))) {}

bool PageSizes::choose(BlockNumber block, bool dense) {
  return plan_->choose(block / kBlocksPerHugePage, dense, target_);
}

void PageSizes::reserve(HugeRun run) {
  const auto step = [&]() -> Result<bool> { return plan_->reserve_some(run, target_); };
  std::ignore = repeat_in_parallel(Priority::kNormal, step, kGuessers);  // else small pages do
}

bool PageSizes::is_huge(BlockNumber block) const { return plan_->is_huge(block / kBlocksPerHugePage); }

void PageSizes::stop_guessing() { plan_->stop(); }

}  // namespace ccr::image
