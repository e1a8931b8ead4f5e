#include "bench/load/heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <limits>
#include <memory>

#include "base/bytes.h"
#include "base/huge_page.h"

namespace ccr::load {
namespace {

constexpr size_t kPreparedBytes = 8 * kMiB;
constexpr int kOwnMappingFrom = 32 * kMiB;  // the most that glibc allows

}  // namespace

void keep_freed_memory() {
  ::mallopt(M_TRIM_THRESHOLD, std::numeric_limits<int>::max());
  ::mallopt(M_MMAP_THRESHOLD, kOwnMappingFrom);
}

void prepare_this_threads_heap() {
  const auto block = std::make_unique<uint8_t[]>(kPreparedBytes);
  uint8_t* const start = block.get() - reinterpret_cast<uintptr_t>(block.get()) % kHugePageSize;
  ::madvise(start, kPreparedBytes, kCollapseAdvice);
}

}  // namespace ccr::load
