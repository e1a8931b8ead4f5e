#include "base/heap.h"

#include <malloc.h>

#include <array>

#include "base/bytes.h"

namespace ccr {
namespace {

// Above what a copy's thread frees and takes again with each entry, which would otherwise cost page faults.
// A witness's host has about ten arenas, and each may keep this much for good.
constexpr int kKeptAtArenaEnd = kMiB;
constexpr int kOwnMappingFrom = 4 * kMiB;
constexpr size_t kWideningStep = 3 * kMiB;  // too small for a mapping of its own
constexpr size_t kWideningSteps = 16;
constexpr Duration kTrimInterval = 10s;

}  // namespace

// malloc_trim frees the holes in an arena, but not its end, whose limit glibc would raise by itself.
void limit_free_heap() {
  ::mallopt(M_TRIM_THRESHOLD, kKeptAtArenaEnd);
  ::mallopt(M_MMAP_THRESHOLD, kOwnMappingFrom);
}

// glibc gives back the pages of an arena's end, but leaves them writable.
void widen_this_threads_arena() {
  std::array<void* volatile, kWideningSteps> blocks{};
  for (void* volatile& block : blocks) block = ::malloc(kWideningStep);
  for (void* const block : blocks) ::free(block);
}

void HeapTrimmer::step(Time now) {
  if (now < next_trim_) return;
  next_trim_ = now + kTrimInterval;
  ::malloc_trim(0);
}

}  // namespace ccr
