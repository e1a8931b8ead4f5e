#include "host/heap.h"

#include <malloc.h>

#include "base/bytes.h"

namespace ccr::host {
namespace {

// Above what a copy's thread frees and takes again with each entry, which would otherwise cost page faults.
constexpr int kKeptAtArenaEnd = 2 * kMiB;
constexpr int kOwnMappingFrom = 4 * kMiB;
constexpr Duration kTrimInterval = 10s;

}  // namespace

// malloc_trim frees the holes in an arena, but not its end, whose limit glibc would raise by itself.
void limit_free_heap() {
  ::mallopt(M_TRIM_THRESHOLD, kKeptAtArenaEnd);
  ::mallopt(M_MMAP_THRESHOLD, kOwnMappingFrom);
}

void HeapTrimmer::step(Time now) {
  if (now < next_trim_) return;
  next_trim_ = now + kTrimInterval;
  ::malloc_trim(0);
}

}  // namespace ccr::host
