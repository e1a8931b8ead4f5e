// The part of the heap that orders may not take, so that traders can still connect, cancel and ask for
// resends once orders have taken the rest. It is held as unused chunks, and is where the pools get theirs.
#pragma once

#include <cstddef>
#include <new>

namespace ccr::matcher {

class Reserve {
 public:
  static constexpr size_t kChunkBytes = 256 << 10;

  Reserve() = default;
  Reserve(const Reserve&) = delete;
  Reserve& operator=(const Reserve&) = delete;
  ~Reserve();

  void want_more(size_t bytes);
  void want_less(size_t bytes);
  // Makes it whole, with so much to spare. False if the heap has too little.
  bool refill(size_t spare_bytes = 0);

  // Each starts at a page, and is null if there is none. A spare one leaves the reserve whole.
  void* spare_chunk();
  void* any_chunk();

  // Gives chunks back to the heap for as long as `allocate` throws std::bad_alloc. False if none is left.
  bool spend_on(auto allocate) { return spend_above(0, allocate); }
  bool spend_spare_on(auto allocate) { return spend_above(wanted_bytes_, allocate); }  // leaves it whole

 private:
  struct Chunk {
    Chunk* next;
  };

  bool spend_above(size_t kept_bytes, auto allocate) {
    do {
      try {
        allocate();
        return true;
      } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the loop tries again
      }
    } while (held_bytes_ >= kept_bytes + kChunkBytes && free_chunk());
    return false;
  }

  void* take_chunk();
  bool free_chunk();

  Chunk* chunks_ = nullptr;
  size_t held_bytes_ = 0;
  size_t wanted_bytes_ = 0;
};

}  // namespace ccr::matcher
