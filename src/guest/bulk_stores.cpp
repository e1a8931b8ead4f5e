// memcpy, memmove and memset, for the whole program: the linker sends every call here, libc's too. Where no
// code is instrumented the limit stays 0, and they are libc's own.
#include "guest/runtime.h"

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chose these names
extern "C" {
void* __real_memmove(void* to, const void* from, size_t size);
void* __real_memset(void* to, int value, size_t size);
}

namespace ccr::guest {
namespace {

constexpr size_t kSmall = 256;  // from here on, looking lines up costs more than asking the tracker

bool may_be_state(const void* to) { return reinterpret_cast<uintptr_t>(to) < line_table().limit; }

[[gnu::noinline]] void* move_into_state(void* to, const void* from, size_t size) {
  const auto target = reinterpret_cast<uintptr_t>(to);
  auto source = reinterpret_cast<uintptr_t>(from);
  if (size - 1 >= kSmall) {
    if (!runtime().tracker().covers(target, size)) return __real_memmove(to, from, size);
    runtime().tracker().store(to, from, size);
    return to;
  }
  const uintptr_t through = prepare_store(target, size);
  if (source + size - target < 2 * size) source += through - target;  // an overlap shows only within one view
  __real_memmove(reinterpret_cast<void*>(through), reinterpret_cast<void*>(source), size);
  return to;
}

[[gnu::noinline]] void* fill_state(void* to, int value, size_t size) {
  const auto target = reinterpret_cast<uintptr_t>(to);
  for (size_t done = 0, part = 0; done < size; done += part) {  // by pages, since the pool may spill between
    part = std::min(size - done, kPageSize - (target + done) % kPageSize);
    __real_memset(reinterpret_cast<void*>(prepare_store(target + done, part)), value, part);
  }
  return to;
}

}  // namespace

extern "C" {

void* __wrap_memmove(void* to, const void* from, size_t size) {
  return may_be_state(to) ? move_into_state(to, from, size) : __real_memmove(to, from, size);
}
[[gnu::alias("__wrap_memmove")]] void* __wrap_memcpy(void* to, const void* from, size_t size);

void* __wrap_memset(void* to, int value, size_t size) {
  return may_be_state(to) ? fill_state(to, value, size) : __real_memset(to, value, size);
}

}  // extern "C"
}  // namespace ccr::guest
// NOLINTEND(bugprone-reserved-identifier)
