// libc's allocation functions, served from the guest's heap. ccr-guest.ld gives each its name wherever libc's
// would have it. All but the first three are also weak, as in libc, for a guest with its own malloc.
#include <malloc.h>

#include <bit>
#include <cstdlib>

#include "channel/image_layout.h"
#include "guest/runtime.h"
#ifdef CCR_WITH_THREADS
#include "posix/base/scratch.h"
#endif

extern "C" {
void* linked_malloc(size_t size) noexcept asm("__ccr_linked_malloc");  // which --wrap leaves alone
void* heap_malloc(size_t size) noexcept asm("__ccr_malloc");
void heap_free(void* memory) noexcept asm("__ccr_free");
void* heap_realloc(void* memory, size_t size) noexcept asm("__ccr_realloc");
}

namespace {

using ccr::kPageSize;
using ccr::guest::Heap;

// Lends the heap for one expression.
struct HeapLoan {
#ifdef CCR_WITH_THREADS
  // A thread may spend nearly all its time in here, where no tick can preempt it.
  struct Afterwards {
    ~Afterwards() { ccr::guest::layer::offer_to_yield(); }
  } afterwards;
  ccr::posix::Uninterrupted meanwhile;
#endif
  Heap* operator->() const { return &ccr::guest::started_runtime().heap(); }
};

HeapLoan heap() { return {}; }

// For the weak functions. Another `free` could not take their memory, nor they its `malloc`'s.
HeapLoan heap_for(const char* function) {
  auto* linked = &linked_malloc;
  asm("" : "+r"(linked));  // a compiler takes two names for two functions
  if (linked != heap_malloc) ccr::guest::die({"has its own malloc, but no ", function, " to go with it"});
  return heap();
}

void* or_no_memory(void* memory) {
  if (memory == nullptr) errno = ENOMEM;
  return memory;
}

void* aligned(size_t alignment, size_t size, const char* function = __builtin_FUNCTION()) {
  if (alignment <= SIZE_MAX / 2 + 1)
    return or_no_memory(heap_for(function)->allocate_aligned(size, std::bit_ceil(alignment)));
  errno = EINVAL;
  return nullptr;
}

}  // namespace

extern "C" {

void* heap_malloc(size_t size) noexcept { return or_no_memory(heap()->allocate(size)); }

void heap_free(void* memory) noexcept {
  if (memory != nullptr) heap()->release(memory);
}

void* heap_realloc(void* memory, size_t size) noexcept {
  if (memory == nullptr) return heap_malloc(size);
  if (size != 0) return or_no_memory(heap()->reallocate(memory, size));
  heap_free(memory);
  return nullptr;
}

[[gnu::weak]] void* calloc(size_t count, size_t size) noexcept {
  size_t total = 0;
  if (__builtin_mul_overflow(count, size, &total)) return errno = ENOMEM, nullptr;
  return or_no_memory(heap_for("calloc")->allocate_zeroed(total));
}

[[gnu::weak]] void* aligned_alloc(size_t alignment, size_t size) noexcept { return aligned(alignment, size); }

[[gnu::weak]] int posix_memalign(void** result, size_t alignment, size_t size) noexcept {
  if (!std::has_single_bit(alignment) || alignment < sizeof(void*)) return EINVAL;
  void* memory = or_no_memory(heap_for("posix_memalign")->allocate_aligned(size, alignment));
  if (memory == nullptr) return ENOMEM;
  *result = memory;
  return 0;
}

[[gnu::weak]] void* memalign(size_t alignment, size_t size) noexcept { return aligned(alignment, size); }
[[gnu::weak]] void* valloc(size_t size) noexcept { return aligned(kPageSize, size); }
// Whatever starts a page also ends one.
[[gnu::weak]] void* pvalloc(size_t size) noexcept { return aligned(kPageSize, size); }

[[gnu::weak]] size_t malloc_usable_size(void* memory) noexcept {
  return memory == nullptr ? 0 : heap_for("malloc_usable_size")->usable_size(memory);
}

[[gnu::weak]] struct mallinfo2 mallinfo2() noexcept {
  struct mallinfo2 usage{};
  usage.uordblks = heap()->pages().used_pages() * kPageSize;
  usage.fordblks = heap()->pages().stale_pages() * kPageSize;
  usage.arena = usage.uordblks + usage.fordblks;
  return usage;
}

[[gnu::weak]] struct mallinfo mallinfo() noexcept {
  const struct mallinfo2 wide = mallinfo2();
  return {.arena = static_cast<int>(wide.arena),
          .uordblks = static_cast<int>(wide.uordblks),
          .fordblks = static_cast<int>(wide.fordblks)};
}

// libc's allocator is linked but idle. Its last words would bring in a clash with a guest's own __libc_fatal.
[[gnu::weak]] void report_and_abort() asm("__libc_message");
void report_and_abort() { ccr::guest::die({"was aborted by libc"}); }

// Memory goes back by itself, and there is nothing to tune.
[[gnu::weak]] int malloc_trim(size_t /*pad*/) noexcept { return 0; }
[[gnu::weak]] int mallopt(int /*parameter*/, int /*value*/) noexcept { return 1; }

asm(R"(
  .irp name, calloc, aligned_alloc, posix_memalign, memalign, valloc, pvalloc, malloc_usable_size, mallinfo2, mallinfo
  .weak __ccr_\name; .set __ccr_\name, \name
  .endr
)");

}  // extern "C"
