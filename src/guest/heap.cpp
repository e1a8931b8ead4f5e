#include "guest/heap.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace ccr::guest {
namespace {

constexpr size_t kMaxSmallSize = 32 * kKiB;
constexpr size_t kSlabTarget = 64 * kKiB;
constexpr size_t kMaxSlabObjects = 8 * sizeof(Span::taken);

// Steps of 16 bytes up to 256, then eight steps for each doubling.
constexpr size_t class_of(size_t size) {
  const size_t last = size - (size != 0 ? 1 : 0);
  const int shift = static_cast<int>(std::bit_width(last | 0x80)) - 4;
  return 8 * (shift - 4) + (last >> shift);
}
static_assert(class_of(kMaxSmallSize) == Heap::kSizeClasses - 1);

struct SizeClass {
  uint32_t size;
  uint32_t reciprocal;  // 2^32 / size, rounded up: exact for the multiples of size within a slab
  uint32_t pages;
  uint32_t objects;
};

constexpr size_t pages_for(size_t size) { return size / kPageSize + (size % kPageSize != 0 ? 1 : 0); }

constexpr auto kClasses = [] {
  std::array<SizeClass, Heap::kSizeClasses> classes{};
  for (uint32_t size = Heap::kMinAlignment; size <= kMaxSmallSize; size += Heap::kMinAlignment) {
    const size_t pages = pages_for(size * std::min(kSlabTarget / size, kMaxSlabObjects));
    classes[class_of(size)] = {size, UINT32_MAX / size + 1, static_cast<uint32_t>(pages),
                               static_cast<uint32_t>(std::min(pages * kPageSize / size, kMaxSlabObjects))};
  }
  return classes;
}();

[[noreturn, gnu::cold]] void die_of_bad_pointer() {
  die({"freed memory twice, or passed the allocator a pointer that is not from malloc"});
}

}  // namespace

[[gnu::cold]] void show_refusal(size_t pages, size_t used_pages) {
  channel::Status& status = shared().status;
  status.heap.refused_pages.store(pages);
  status.heap.used_pages_at_refusal.store(used_pages);
  status.heap.refusal_turn.store(status.turns.load());
  count(status.heap.refusals);
}

void* Heap::allocate(size_t size) {
  return size <= kMaxSmallSize ? allocate_small(class_of(size)) : allocate_large(size, kPageSize, false);
}

void* Heap::allocate_zeroed(size_t size) {
  if (size > kMaxSmallSize) return allocate_large(size, kPageSize, true);
  void* memory = allocate(size);
  if (memory != nullptr) tracker_.store_zeros(memory, size);
  return memory;
}

void* Heap::allocate_aligned(size_t size, size_t alignment) {
  if (size > kMaxSmallSize || alignment > kPageSize) {
    return allocate_large(std::max<size_t>(size, 1), std::max(alignment, kPageSize), false);
  }
  size_t size_class = class_of(size);
  while ((kClasses[size_class].size & (alignment - 1)) != 0) ++size_class;
  return allocate_small(size_class);
}

void* Heap::reallocate(void* memory, size_t size) {
  const size_t old_size = usable_size(memory);
  const SpanId id = pages_.owner(memory);
  const bool stays = pages_.span(id).use == Span::Use::kSlab
                         ? size <= old_size && size > old_size / 2
                         : size > kMaxSmallSize && pages_.resize(id, pages_for(size));
  if (stays) return memory;
  void* moved = allocate(size);
  if (moved == nullptr) return size <= old_size ? memory : nullptr;
  if (std::min(size, old_size) > kMaxSmallSize) {
    pages_.copy(pages_.owner(moved), id);
  } else {
    tracker_.store(moved, memory, std::min(size, old_size));
  }
  release(memory);
  return moved;
}

[[gnu::always_inline]] inline Heap::Place Heap::locate(const void* memory) const {
  const SpanId id = pages_.owner(memory);
  const Span& span = pages_.span(id);
  const uintptr_t offset = reinterpret_cast<uintptr_t>(memory) - pages_.address(span);
  if (span.use == Span::Use::kSlab) {
    const SizeClass& size_class = kClasses[span.size_class];
    const size_t index = offset * size_class.reciprocal >> 32;
    if (index < size_class.objects && index * size_class.size == offset &&
        (span.taken[index / 64] >> index % 64 & 1) != 0) {
      return {id, index};
    }
  } else if (span.use == Span::Use::kLarge && offset == 0) {
    return {id, 0};
  }
  die_of_bad_pointer();
}

void Heap::release(void* memory) {
  const Place place = locate(memory);
  const Span& span = pages_.span(place.span);
  if (span.use == Span::Use::kLarge) return pages_.release(place.span);
  if (span.size_class >= kCachedClasses) return release_to_slab(place);
  const Cache& cache = state_.caches[span.size_class];
#pragma GCC unroll 7
  for (const void* cached : cache.objects) {
    if (cached == memory) die_of_bad_pointer();
  }
  if (cache.count == std::size(cache.objects)) return release_to_slab(place);
  Cache& changed = tracker_.edit(cache);
  changed.objects[changed.count++] = memory;
}

void Heap::empty_caches() {
  for (const Cache& cache : state_.caches) {
    for (const void* cached : std::span(cache.objects, cache.count)) release_to_slab(locate(cached));
    tracker_.edit(cache) = {};
  }
}

bool Heap::set_aside(uint64_t former_pages, State& aside) {
  aside = state_;
  for (const Cache& cache : state_.caches) tracker_.edit(cache) = {};
  for (const SpanId& with_room : state_.slabs_with_room) tracker_.edit(with_room) = 0;
  return pages_.set_aside(former_pages, aside.pages);
}

void Heap::take_back(const State& aside) {
  empty_caches();
  for (size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
    release_empty_slab(state_.slabs_with_room[size_class]);
    pages_.join_lists(state_.slabs_with_room[size_class], aside.slabs_with_room[size_class]);
  }
  for (size_t size_class = 0; size_class < kCachedClasses; ++size_class)
    tracker_.edit(state_.caches[size_class]) = aside.caches[size_class];
  pages_.take_back(aside.pages);
}

void Heap::release_to_slab(Place place) {
  const auto [id, index] = place;
  Span& slab = tracker_.edit(pages_.span(id));
  slab.taken[index / 64] &= ~(uint64_t{1} << index % 64);
  const size_t taken_before = slab.taken_count--;
  const SpanId& with_room = state_.slabs_with_room[slab.size_class];
  if (taken_before == kClasses[slab.size_class].objects) {
    release_empty_slab(with_room);
    pages_.link(with_room, id);
  } else if (taken_before == 1 && (slab.previous != 0 || slab.next != 0)) {
    pages_.unlink(with_room, id);
    pages_.release(id);
  }
}

// An empty slab is kept only while it is alone in its list.
void Heap::release_empty_slab(const SpanId& with_room) {
  const SpanId id = with_room;
  if (id == 0 || pages_.span(id).taken_count != 0) return;
  pages_.unlink(with_room, id);
  pages_.release(id);
}

size_t Heap::usable_size(const void* memory) const {
  const Span& span = pages_.span(locate(memory).span);
  return span.use == Span::Use::kSlab ? kClasses[span.size_class].size : span.pages * kPageSize;
}

void* Heap::allocate_small(size_t size_class) {
  if (size_class >= kCachedClasses || state_.caches[size_class].count == 0)
    return allocate_from_slab(size_class);
  Cache& cache = tracker_.edit(state_.caches[size_class]);
  return std::exchange(cache.objects[--cache.count], nullptr);
}

void* Heap::allocate_from_slab(size_t size_class) {
  const SpanId& with_room = state_.slabs_with_room[size_class];
  const SpanId id = with_room != 0 ? with_room : add_slab(size_class);
  if (id == 0) return nullptr;
  Span& slab = tracker_.edit(pages_.span(id));
  size_t word = 0;
  while (slab.taken[word] == ~uint64_t{0}) ++word;
  const size_t bit = std::countr_one(slab.taken[word]);
  slab.taken[word] |= uint64_t{1} << bit;
  const uintptr_t address = pages_.address(slab) + (word * 64 + bit) * kClasses[size_class].size;
  if (++slab.taken_count == kClasses[size_class].objects) pages_.unlink(with_room, id);
  return reinterpret_cast<void*>(address);
}

void* Heap::allocate_large(size_t size, size_t alignment, bool zeroed) {
  const SpanId id = allocate_pages(pages_for(size), alignment, zeroed);
  return id == 0 ? nullptr : reinterpret_cast<void*>(pages_.address(pages_.span(id)));
}

SpanId Heap::allocate_pages(size_t pages, size_t alignment, bool zeroed) {
  if (const SpanId id = pages_.allocate(pages, alignment, zeroed)) return id;
  // A cached object, or nothing at all, may be what keeps a slab between two free spans.
  empty_caches();
  for (const SpanId& with_room : state_.slabs_with_room) release_empty_slab(with_room);
  const SpanId id = pages_.allocate(pages, alignment, zeroed);
  if (id == 0) show_refusal(pages, pages_.used_pages());
  return id;
}

SpanId Heap::add_slab(size_t size_class) {
  const SpanId id = allocate_pages(kClasses[size_class].pages, kPageSize, false);
  if (id == 0) return 0;
  pages_.make_slab(id, static_cast<uint8_t>(size_class));
  pages_.link(state_.slabs_with_room[size_class], id);
  return id;
}

}  // namespace ccr::guest
