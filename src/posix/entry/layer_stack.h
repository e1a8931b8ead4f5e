// Linux writes nothing to a thread's stack for a system call or a preemption, so a coroutine's may have no
// room to spare. Each thread therefore has a second stack, on which the layer keeps its registers and does
// its work. That one is empty whenever the program's own code runs.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

inline uintptr_t layer_stack_top() {
  return reinterpret_cast<uintptr_t>(std::end(current_thread().layer_stack));
}

inline bool is_on_layer_stack(uintptr_t pointer) {
  return scratch().current != nullptr && layer_stack_top() - pointer <= sizeof Thread::layer_stack;
}

// While the current thread is on that stack.
inline const Registers& trapped_registers() {
  return *(reinterpret_cast<const Registers*>(layer_stack_top()) - 1);
}

extern "C" {
// A signal handler sends a thread here, with its stack pointer at layer_stack_top(). Calls ccr_posix_enter.
extern const char ccr_posix_entry[];

// For a handler of the program's, which may trap again, or never return. Moves all frames from the layer's
// stack to below `top`, calls `function` there with the copy of `argument`, which lies in one of them, and
// moves them back.
void ccr_posix_leave_stack(void* argument, void (*function)(void*), uintptr_t top, uintptr_t layer_stack_top);
}

}  // namespace ccr::posix
