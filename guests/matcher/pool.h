// Slots for records of one type, cut from chunks of the heap. A slot never moves, and a chunk is kept for as
// long as the pool.
#pragma once

#include <cstdlib>
#include <utility>

#include "guests/matcher/store.h"

namespace ccr::matcher {

template <typename Record>
class Pool {
 public:
  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() {
    while (chunks_ != nullptr) std::free(std::exchange(chunks_, chunks_->next));
  }

  // Makes sure that the next `take` succeeds. False if the heap is exhausted.
  bool reserve() {
    if (free_ != nullptr || unused_ != end_) return true;
    auto* chunk = static_cast<Record*>(std::aligned_alloc(alignof(Record), kChunkBytes));
    if (chunk == nullptr) return false;
    push(chunks_, chunk);  // the first slot links the chunks
    store(unused_, chunk + 1);
    constexpr size_t kSlots = kChunkBytes / sizeof(Record);
    store(end_, chunk + kSlots);
    return true;
  }

  // A slot with any contents, or null.
  Record* take() {
    if (!reserve()) return nullptr;
    if (Link* slot = free_) {
      store(free_, slot->next);
      return reinterpret_cast<Record*>(slot);
    }
    store(unused_, unused_ + 1);
    return unused_ - 1;
  }

  void give_back(Record& slot) { push(free_, &slot); }

 private:
  static constexpr size_t kChunkBytes = 256 << 10;

  struct [[gnu::may_alias]] Link {
    Link* next;
  };

  static void push(Link*& list, Record* slot) {
    auto* link = reinterpret_cast<Link*>(slot);
    store(link->next, list);
    store(list, link);
  }

  Link* chunks_ = nullptr;
  Link* free_ = nullptr;
  Record* unused_ = nullptr;
  Record* end_ = nullptr;
};

}  // namespace ccr::matcher
