// The one pool of orders, fills, accounts, sessions and all else that traders add. Its slots have one size,
// so what one kind of record gives back serves any other.
#pragma once

#include <array>

#include "guests/matcher/pool.h"

namespace ccr::matcher {

class Slots {
 public:
  static constexpr size_t kBytes = 192;

  explicit Slots(Reserve& reserve) : reserve_(reserve) {}

  size_t available() const { return pool_.available(); }

  // Adds slots, unless that would cut into the reserve.
  bool grow() { return add(reserve_.spare_chunk()); }

  // For what is there at the start, which may cut into it. Throws std::bad_alloc.
  void insist_on(size_t count) {
    while (available() < count) {
      if (!add(reserve_.any_chunk())) throw std::bad_alloc();
    }
  }

  // One must be available. It has any contents.
  template <typename Record>
  Record& take() {
    static_assert(sizeof(Record) <= kBytes && alignof(Record) <= alignof(Slot));
    if (available() == 0) std::abort();
    return *reinterpret_cast<Record*>(pool_.take());
  }

  void give_back(auto& record) { pool_.give_back(reinterpret_cast<Slot&>(record)); }

 private:
  struct alignas(64) Slot {
    std::array<char, kBytes> bytes;
  };

  // Chunks never leave the pool, so a share of each is set aside for connections that nothing foretells.
  static constexpr size_t kShareBytes = Reserve::kChunkBytes / 16;
  static constexpr size_t kMaxShares = 4096;

  bool add(void* chunk) {
    if (!pool_.add(chunk)) return false;
    if (shares_ < kMaxShares) {
      store(shares_, shares_ + 1);
      reserve_.want_more(kShareBytes);
    }
    return true;
  }

  Reserve& reserve_;
  Pool<Slot> pool_;
  size_t shares_ = 0;
};

}  // namespace ccr::matcher
