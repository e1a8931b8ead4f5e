#include "image/huge_pages.h"

#include <fcntl.h>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <mutex>

#include "base/mapping.h"
#include "base/thread.h"
#include "base/time.h"
#include "image/pages.h"

namespace ccr::image {
namespace {

constexpr uint64_t kBytesForEachSpare = 16 * kHugePageSize;
constexpr Duration kTick = 50ms;
constexpr uint32_t kMaxTicksBetweenLooks = 32;

// By its contents, since all of a huge page is resident.
bool is_full(const Image& image, size_t huge_page) {
  const std::span<uint8_t> contents = scratch_block();
  for (size_t block = (huge_page + 1) * kBlocksPerHugePage; block-- > huge_page * kBlocksPerHugePage;) {
    if (!image.read(first_page(block), contents)) return false;
    if (!is_dense(nonzero_pages(contents.data()).count(), kPagesPerBlock)) return false;
  }
  return true;
}

// The allocator's tables lie above the heap, in the image's last sixtieth, and have data from the start.
size_t end_of_heap(const Image& image) { return (image.size() - image.size() / 32) / kHugePageSize; }

// The end of the heap's huge pages that have data, or `from` if that is higher.
size_t end_of_data(const Image& image, size_t from) {
  for (BlockNumber block = 0; (block = image.next_resident_block(from * kBlocksPerHugePage)) <
                              end_of_heap(image) * kBlocksPerHugePage;) {
    from = block / kBlocksPerHugePage + 1;
  }
  return from;
}

class Keeper {
 public:
  static Keeper& instance() {
    static auto* const keeper = new Keeper;  // never destroyed, since its thread never ends
    return *keeper;
  }

  Result<> add(std::weak_ptr<const Image> image) {
    const std::lock_guard lock(mutex_);
    if (!started_) CCR_TRY(start_detached_thread([this] { run(); }));
    started_ = true;
    added_.push_back({std::move(image)});
    was_added_.notify_one();
    return {};
  }

 private:
  struct Tended {
    std::weak_ptr<const Image> image;
    Headroom headroom{};
    uint32_t ticks_between_looks = 1;
  };

  // At normal priority, since the kernel holds locks for it that others may want.
  void run() {
    std::list<Tended> all;
    for (uint64_t tick = 0, rest = 0;; tick += rest) {
      all.splice(all.end(), await_added(rest * kTick));
      all.remove_if([](const Tended& tended) { return tended.image.expired(); });
      rest = kMaxTicksBetweenLooks;
      for (Tended& tended : all) {
        if (tick % tended.ticks_between_looks == 0) look_at(tended);
        rest = std::min(rest, tended.ticks_between_looks - tick % tended.ticks_between_looks);
      }
    }
  }

  static void look_at(Tended& tended) {
    const std::shared_ptr<const Image> image = tended.image.lock();
    const bool grew = image && tended.headroom.extend(*image);
    tended.ticks_between_looks = grew ? 1 : std::min(2 * tended.ticks_between_looks, kMaxTicksBetweenLooks);
  }

  std::list<Tended> await_added(Duration limit) {
    std::unique_lock lock(mutex_);
    was_added_.wait_for(lock, limit, [this] { return !added_.empty(); });
    return std::exchange(added_, {});
  }

  std::mutex mutex_;
  std::condition_variable was_added_;
  bool started_ = false;
  std::list<Tended> added_;
};

}  // namespace

// A collapse needs one page to start from. That must not be mapped: if it were being punched just then, a
// guest would lose its write protection of that page, and of the neighbours that are mapped with it.
void allocate_huge_pages(const Image& image, size_t first, size_t count, uint8_t* address) {
  for (size_t page = first; page < first + count; ++page) {
    ::fallocate(image.fd(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(page * kHugePageSize), kPageSize);
  }
  ::madvise(address, count * kHugePageSize, kCollapseAdvice);
}

bool Headroom::extend(const Image& image) {
  const size_t old_front = front_;
  while (front_ < end_ && is_full(image, front_)) ++front_;
  if (const size_t end = end_of_data(image, end_); end > end_) {
    for (; front_ < end_; ++front_) skipped_ += is_full(image, front_) ? 0 : 1;
    front_ = end_ = end;
  }
  if (front_ == old_front) return false;

  // The huge page just below the front may be still filling.
  const size_t allowed = image.resident_bytes() / kBytesForEachSpare;
  if (allowed < skipped_ + kMinPages || !is_full(image, front_ - 2)) return true;
  const size_t spares = std::min({kMinPages + 2 * (front_ - old_front - 1), kMaxPages, allowed - skipped_});
  const size_t end = std::min(front_ + spares, end_of_heap(image));
  if (end <= end_) return true;
  if (const auto mapping = Mapping::map(image.fd(), (end - end_) * kHugePageSize, end_ * kHugePageSize)) {
    allocate_huge_pages(image, end_, end - end_, mapping->data());
    end_ = end;
  }
  return true;
}

Result<> keep_headroom(const std::shared_ptr<const Image>& image) {
  if (image->size() < Headroom::kMinPages * kBytesForEachSpare) return {};
  return Keeper::instance().add(image);
}

}  // namespace ccr::image
