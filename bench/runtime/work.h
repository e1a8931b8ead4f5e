// What the runtime benchmark asks of its guest. The allocator's workloads also run in the benchmark itself,
// on glibc's allocator.
#pragma once

#include <malloc.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>

namespace ccr::bench {

enum class Work : uint64_t { kPlainStores, kDeclaredStores, kSequentialStores, kChurn };

struct Request {
  Work work;
  uint64_t count;  // of pages, or of allocations
  uint64_t live_blocks = 0;
  uint64_t size_bits = 0;
};

class Random {
 public:
  uint64_t next() { return (state_ = state_ * 6364136223846793005 + 1442695040888963407) >> 24; }

 private:
  uint64_t state_ = 1;
};

inline constexpr size_t kMaxLiveBlocks = 500000;

// Replaces random blocks with new ones, whose sizes are spread evenly over the powers of two. The blocks are
// never written and their table is on the stack, so the time is the allocator's alone. Returns the heap's
// size.
inline uint64_t churn(const Request& request) {
  void* blocks[kMaxLiveBlocks] = {};
  Random random;
  for (uint64_t step = 0; step < request.count; ++step) {
    void*& block = blocks[random.next() % request.live_blocks];
    const size_t size = 8 + random.next() % (size_t{16} << random.next() % (request.size_bits - 3));
    std::free(block);
    block = std::malloc(size);
  }
  const uint64_t heap_size = mallinfo2().arena + mallinfo2().hblkhd;
  std::ranges::for_each(blocks, std::free);
  return heap_size;
}

}  // namespace ccr::bench
