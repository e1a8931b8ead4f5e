#include "posix/base/byte_queue.h"

#include <algorithm>
#include <bit>

#include "posix/base/allocator.h"

namespace ccr::posix {
namespace {

constexpr size_t kSmallestChunk = 256, kLargestChunk = 16 * kKiB;

}  // namespace

struct ByteQueue::Chunk {
  Chunk* next;
  size_t begin, end, capacity;

  uint8_t* bytes() { return reinterpret_cast<uint8_t*>(this + 1); }
};

size_t ByteQueue::push(ByteView bytes) {
  const size_t before = size_;
  while (!bytes.empty()) {
    if (last_ == nullptr || last_->end == last_->capacity) {
      const size_t size =
          std::bit_ceil(std::clamp(sizeof(Chunk) + size_ + bytes.size(), kSmallestChunk, kLargestChunk));
      void* const memory = try_to_allocate(size);
      if (memory == nullptr) break;
      auto* const added = new (memory) Chunk{.capacity = size - sizeof(Chunk)};
      (last_ != nullptr ? last_->next : first_) = added;
      last_ = added;
    }
    const size_t count = std::min(bytes.size(), last_->capacity - last_->end);
    std::memcpy(last_->bytes() + last_->end, bytes.data(), count);
    last_->end += count;
    size_ += count;
    bytes = bytes.subspan(count);
  }
  return size_ - before;
}

size_t ByteQueue::copy(Buffer to, size_t offset) const {
  size_t done = 0;
  for (Chunk* chunk = first_; chunk != nullptr && done < to.size(); chunk = chunk->next) {
    const size_t skipped = std::min(offset, chunk->end - chunk->begin);
    const size_t count = std::min(to.size() - done, chunk->end - chunk->begin - skipped);
    std::memcpy(to.data() + done, chunk->bytes() + chunk->begin + skipped, count);
    offset -= skipped;
    done += count;
  }
  return done;
}

void ByteQueue::pop(size_t count) {
  size_ -= count;
  while (first_ != nullptr && count >= first_->end - first_->begin) {
    count -= first_->end - first_->begin;
    release(std::exchange(first_, first_->next));
  }
  if (first_ == nullptr) {
    last_ = nullptr;
  } else {
    first_->begin += count;
  }
}

}  // namespace ccr::posix
