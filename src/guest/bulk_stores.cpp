// memcpy, memmove and memset, for the whole program: the linker sends every call here, libc's too, unless the
// guest has its own. Where no code is instrumented the limit stays 0, and they are the plain ones.
#include "compiler/wrapping.h"
#include "guest/runtime.h"

CCR_WAY_TO_OWN(memcpy);
CCR_WAY_TO_OWN(memmove);
CCR_WAY_TO_OWN(memset);

// NOLINTBEGIN(bugprone-reserved-identifier): ccr-guest.ld has these names
// libc's, or the spare ones below where the guest's own have kept those out.
extern "C" {
void* __ccr_plain_memmove(void* to, const void* from, size_t size);
void* __ccr_plain_memset(void* to, int value, size_t size);
}

namespace ccr::guest {
namespace {

constexpr size_t kSmall = 256;  // from here on, looking lines up costs more than asking the tracker

bool may_be_state(const void* to) { return reinterpret_cast<uintptr_t>(to) < line_table().limit; }

[[gnu::noinline]] void* move_into_state(void* to, const void* from, size_t size) {
  const auto target = reinterpret_cast<uintptr_t>(to);
  auto source = reinterpret_cast<uintptr_t>(from);
  if (size - 1 >= kSmall) {
    if (!runtime().tracker().covers(target, size))
      return __ccr_plain_memmove(size == 0 ? to : reinterpret_cast<void*>(past_line_table(target, size)),
                                 from, size);
    runtime().tracker().store(to, from, size);
    if (has_layer()) layer::offer_to_yield();
    return to;
  }
  const uintptr_t through = prepare_store(target, size);
  if (source + size - target < 2 * size) source += through - target;  // an overlap shows only within one view
  __ccr_plain_memmove(reinterpret_cast<void*>(through), reinterpret_cast<void*>(source), size);
  return to;
}

[[gnu::noinline]] void* fill_state(void* to, int value, size_t size) {
  const auto target = reinterpret_cast<uintptr_t>(to);
  for (size_t done = 0, part = 0; done < size; done += part) {  // by pages, since the pool may spill between
    part = std::min(size - done, kPageSize - (target + done) % kPageSize);
    __ccr_plain_memset(reinterpret_cast<void*>(prepare_store(target + done, part)), value, part);
  }
  return to;
}

}  // namespace

extern "C" {

void* __ccr_memmove(void* to, const void* from, size_t size) {
  return may_be_state(to) ? move_into_state(to, from, size) : __ccr_plain_memmove(to, from, size);
}

void* __ccr_memset(void* to, int value, size_t size) {
  return may_be_state(to) ? fill_state(to, value, size) : __ccr_plain_memset(to, value, size);
}

// Volatile, or the compiler would make a call of the loop.
void* __ccr_spare_memmove(void* to, const void* from, size_t size) {
  auto* target = static_cast<volatile uint8_t*>(to);
  if (reinterpret_cast<uintptr_t>(to) - reinterpret_cast<uintptr_t>(from) >= size) {
    asm volatile("rep movsb" : "+D"(target), "+S"(from), "+c"(size) : : "memory");
  } else {
    while (size-- > 0) target[size] = static_cast<const uint8_t*>(from)[size];
  }
  return to;
}

void* __ccr_spare_memset(void* to, int value, size_t size) {
  void* target = to;
  asm volatile("rep stosb" : "+D"(target), "+c"(size) : "a"(value) : "memory");
  return to;
}

}  // extern "C"
}  // namespace ccr::guest
// NOLINTEND(bugprone-reserved-identifier)
