// The stacks that the runtime gives the process. They have the same size and address on every host.
//
// A guest may also run on a stack that is state, as a fiber does. Any push there can fault into the tracker,
// which must not be entered twice. So the tracker and the checkpointer leave such a stack before they work.
#pragma once

#include "guest/system.h"

namespace ccr::guest {

inline constexpr uintptr_t kMainStackTop = 0x6200'0000'0000;
inline constexpr uintptr_t kSideStackTop = 0x6300'0000'0000;

void map_stacks();  // works before libc has started

// Touches no vector register.
extern "C" uintptr_t ccr_call_on_stack(const void* argument, uintptr_t (*function)(const void*),
                                       uintptr_t top);

// `work` returns nothing or an integer.
template <typename Work>
[[gnu::noinline]] uintptr_t call_on_stack(uintptr_t top, Work work) {
  const auto call = [](const void* argument) -> uintptr_t {
    const Work& held = *static_cast<const Work*>(argument);
    if constexpr (std::is_void_v<decltype(held())>) {
      held();
      return 0;
    } else {
      return held();
    }
  };
  return ccr_call_on_stack(&work, call, top);
}

// Leaves the caller's stack for good, and an unwinder no way back to it.
extern "C" [[noreturn]] void ccr_start_on_stack(const void* argument, void (*function)(const void*),
                                                uintptr_t top);

template <typename Work>
[[noreturn]] void start_on_stack(uintptr_t top, Work work) {
  ccr_start_on_stack(&work, [](const void* argument) { (*static_cast<const Work*>(argument))(); }, top);
}

// `work` must write nothing on its caller's stack.
template <typename Work>
[[gnu::always_inline]] inline auto off_state(Work work) {
  uintptr_t stack_pointer = 0;
  asm("mov %%rsp, %0" : "=r"(stack_pointer));
  if (stack_pointer >= kAliasAddress) [[likely]]
    return work();
  return static_cast<decltype(work())>(call_on_stack(kSideStackTop, work));
}

}  // namespace ccr::guest
