// The guest's allocator. Small sizes come from slabs, and large ones are runs of pages. A slab's record has a
// bitmap of what is taken, so neither allocating nor freeing dirties the memory itself.
#pragma once

#include "guest/page_heap.h"

namespace ccr::guest {

// So that the host can name the cause, if this ends in a crash.
void show_refusal(size_t pages, size_t used_pages);

class Heap {
 public:
  static constexpr size_t kMinAlignment = 16;
  static constexpr size_t kSizeClasses = 72;

  static constexpr size_t kCachedClasses = 32;  // up to 1 KiB

  // Objects freed lately, which their slabs still count as taken. Reusing one changes this line alone.
  struct alignas(kLineSize) Cache {
    uint64_t count;
    void* objects[7];  // null from `count` on
  };

  // All zero in a new image.
  struct State {
    Cache caches[kCachedClasses];
    SpanId slabs_with_room[kSizeClasses];
    PageHeap::State pages;
  };

  Heap(const Image& image, Tracker& tracker, const State& state)
      : tracker_(tracker), state_(state), pages_(image, tracker, state.pages) {}

  // These return null if there is no room. `alignment` is a power of two.
  void* allocate(size_t size);
  void* allocate_zeroed(size_t size);
  void* allocate_aligned(size_t size, size_t alignment);
  void* allocate_zeroed_pages(size_t size) { return allocate_large(size, kPageSize, true); }
  void* reallocate(void* memory, size_t size);

  // These end the guest if `memory` is not a live allocation.
  void release(void* memory);
  size_t usable_size(const void* memory) const;

  // As in PageHeap. Meanwhile it refuses to free what was allocated before.
  bool set_aside(uint64_t former_pages, State& aside);
  void take_back(const State& aside);

  PageHeap& pages() { return pages_; }
  const PageHeap& pages() const { return pages_; }

 private:
  struct Place {
    SpanId span;
    size_t index;  // in a slab
  };

  Place locate(const void* memory) const;
  void* allocate_small(size_t size_class);
  void* allocate_large(size_t size, size_t alignment, bool zeroed);
  void* allocate_from_slab(size_t size_class);
  SpanId allocate_pages(size_t pages, size_t alignment, bool zeroed);
  SpanId add_slab(size_t size_class);
  void release_to_slab(Place place);
  void release_empty_slab(const SpanId& with_room);
  void empty_caches();

  Tracker& tracker_;
  const State& state_;
  PageHeap pages_;
};

}  // namespace ccr::guest
