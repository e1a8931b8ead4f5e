#include "posix/fork/record_log.h"

namespace ccr::posix {
namespace {

constexpr size_t kShareLeftFree = 16;  // of the heap

}  // namespace

const uint8_t* RecordLog::Reader::peek() {
  for (; chunk != nullptr; offset = 0) {
    const Chunk& here = *reinterpret_cast<const Chunk*>(reinterpret_cast<uintptr_t>(chunk) + shift);
    if (offset < here.size) return here.bytes + offset;
    if (here.next == nullptr) break;
    chunk = here.next;
  }
  return nullptr;
}

void RecordLog::clear() {
  for (void* const memory : taken_) runtime::release(memory);
  taken_.clear();
  first_ = last_ = nullptr;
}

RecordLog::Chunk* RecordLog::take_chunk() {
  while (runtime::free_bytes() > runtime::heap_bytes() / kShareLeftFree) {
    auto* const memory = static_cast<uint8_t*>(runtime::allocate(sizeof(Chunk)));
    if (memory == nullptr) break;
    taken_.push_back(memory);
    size_t cheap = 0;
    while (cheap < sizeof(Chunk) && !is_costly_(memory + cheap)) cheap += kPageSize;
    if (cheap == sizeof(Chunk)) return reinterpret_cast<Chunk*>(memory);
  }
  return nullptr;
}

uint8_t* RecordLog::extend(size_t size) {
  if (last_ == nullptr || size > sizeof last_->bytes - last_->size) {
    Chunk* const added = take_chunk();
    if (added == nullptr) return nullptr;
    added->next = nullptr;
    added->size = 0;
    (last_ != nullptr ? last_->next : first_) = added;
    last_ = added;
  }
  return last_->bytes + std::exchange(last_->size, last_->size + size);
}

}  // namespace ccr::posix
