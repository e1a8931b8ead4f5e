// What the runtime benchmark asks of its guest. The allocator's workloads also run in the benchmark itself, on
// glibc's allocator.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <vector>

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

// Replaces random blocks with new ones, whose sizes are spread evenly over the powers of two.
class Churn {
 public:
  ~Churn() { std::ranges::for_each(blocks_, std::free); }

  // The blocks are never written, so the time is the allocator's alone.
  void run(const Request& request) {
    blocks_.resize(request.live_blocks);
    for (uint64_t step = 0; step < request.count; ++step) {
      void*& block = blocks_[random_.next() % blocks_.size()];
      const size_t size = 8 + random_.next() % (size_t{16} << random_.next() % (request.size_bits - 3));
      std::free(block);
      block = std::malloc(size);
    }
  }

 private:
  Random random_;
  std::vector<void*> blocks_;
};

}  // namespace ccr::bench
