#include "base/heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/hash.h"
#include "base/memory_limit.h"
#include "base/surge.h"

namespace ccr {
namespace {

// Above what a copy's thread frees and takes again with each entry, which would otherwise cost page faults.
// A witness's host has about ten arenas, and each may keep this much for good.
constexpr int kKeptAtArenaEnd = kMiB;
constexpr int kOwnMappingFrom = 4 * kMiB;
constexpr size_t kWideningStep = 3 * kMiB;  // too small for a mapping of its own
constexpr size_t kWideningSteps = 16;
constexpr Duration kTrimInterval = 10s;

constexpr size_t kPooledFrom = BufferPool::kUnitSize / 2;
// Traffic that has this part of a second's buffers in use is far behind. Under 8 MB/s, there is no pool.
constexpr Duration kPooledTime = 250ms;
constexpr Duration kLeastCountingTime = 400ms;
constexpr size_t kMostGrowth = 64 * kMiB;  // in one step
constexpr uint64_t kLimitPerPooledByte = 128;

constinit BufferPool pool;
constinit std::atomic<size_t> asked_bytes = 0;
constinit thread_local std::optional<uint32_t> pool_hint;

}  // namespace

// malloc_trim frees the holes in an arena, but not its end, whose limit glibc would raise by itself.
// Only a free() shortens that end, so none may put off joining a chunk to it, as fast bins do.
void limit_free_heap() {
  ::mallopt(M_MXFAST, 0);
  ::mallopt(M_TRIM_THRESHOLD, kKeptAtArenaEnd);
  ::mallopt(M_MMAP_THRESHOLD, kOwnMappingFrom);
}

// glibc gives back the pages of an arena's end, but leaves them writable.
void widen_this_threads_arena() {
  std::array<void* volatile, kWideningSteps> blocks{};
  for (void* volatile& block : blocks) block = ::malloc(kWideningStep);
  for (void* const block : blocks) ::free(block);
}

void* allocate(size_t size) {
  if (size >= kPooledFrom && size <= BufferPool::kSlabSize && pool_hint) {
    asked_bytes.fetch_add(size, std::memory_order_relaxed);
    if (void* const buffer = pool.take(size, *pool_hint)) return buffer;
  }
  return ::malloc(std::max<size_t>(size, 1));
}

void deallocate(void* memory) { pool.owns(memory) ? pool.give_back(memory) : ::free(memory); }

void forget_pages(ByteView part) {
  const auto page = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
  const size_t skipped = -reinterpret_cast<uintptr_t>(part.data()) % page;
  if (part.size() < skipped + kPooledFrom + page || pool.owns(part.data())) return;
  ::madvise(const_cast<uint8_t*>(part.data()) + skipped, (part.size() - skipped) / page * page,
            MADV_DONTNEED);
}

void pool_this_threads_buffers() { pool_hint = static_cast<uint32_t>(random_id()); }
const BufferPool& buffer_pool() { return pool; }

// Surges may follow each other for good, so they put off a trim only for so long.
void HeapTrimmer::step(Time now) {
  if (now - counted_ < kLeastCountingTime || (is_surge(now) && now < next_trim_ + kTrimInterval)) return;
  const double pooled_part = to_seconds(kPooledTime) / to_seconds(now - std::exchange(counted_, now));
  const auto wanted = static_cast<size_t>(static_cast<double>(asked_bytes.exchange(0)) * pooled_part);
  pool.grow_to(
      std::min({wanted, pool.size() + kMostGrowth, most_pooled_, memory_limit() / kLimitPerPooledByte}));
  most_wanted_ = std::max(most_wanted_, wanted);
  if (now < next_trim_) return;
  next_trim_ = now + kTrimInterval;
  pool.shrink_to(std::exchange(most_wanted_, 0));
  ::malloc_trim(0);
}

}  // namespace ccr
