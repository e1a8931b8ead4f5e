#include "posix/base/allocator.h"

#include <bit>

namespace ccr::posix {
namespace {

constexpr size_t kAmpleHeap = kMiB;  // though it may be free in pieces

// Blocks whose sizes are powers of two, outside the heap. Its pages take no memory until the heap is full.
class Reserve {
 public:
  static constexpr size_t kSize = 4 * kMiB;

  size_t peak() const { return peak_; }
  bool holds(const void* memory) const { return memory >= bytes_ && memory < std::end(bytes_); }

  void* take(size_t size, size_t highest_peak) {
    const size_t order = std::bit_width(sizeof(Block) + size - 1);
    Block* block = unused_[order];
    if (block != nullptr) {
      unused_[order] = block->next;
    } else if (const size_t end = peak_ + (size_t{1} << order); end <= highest_peak) {
      block = new (bytes_ + std::exchange(peak_, end)) Block{order};
    } else {
      return nullptr;
    }
    ++taken_;
    return block + 1;
  }

  void give_back(void* memory) {
    Block* const block = static_cast<Block*>(memory) - 1;
    block->next = std::exchange(unused_[block->order], block);
    if (--taken_ != 0) return;
    peak_ = 0;
    unused_ = {};
  }

 private:
  struct Block {
    size_t order;
    Block* next;
  };

  size_t taken_ = 0, peak_ = 0;
  std::array<Block*, 65> unused_{};
  alignas(std::max_align_t) uint8_t bytes_[kSize]{};
};

constinit Reserve reserve;

void* allocate_within(size_t size, size_t highest_peak) {
  void* const memory = runtime::allocate(size);
  return memory != nullptr ? memory : reserve.take(size, highest_peak);
}

}  // namespace

bool has_room() { return runtime::free_bytes() >= kAmpleHeap || reserve.peak() < Reserve::kSize / 4; }

void* allocate(size_t size) {
  if (void* memory = allocate_within(size, Reserve::kSize)) return memory;
  guest::die({"had no memory left for a system call"});
}

void* try_to_allocate(size_t size) { return allocate_within(size, Reserve::kSize / 5); }

void release(void* memory) { reserve.holds(memory) ? reserve.give_back(memory) : runtime::release(memory); }

}  // namespace ccr::posix
