// Keeps a guest from making state or output that a checkpoint would miss, and reports how it dies.
#pragma once

#include <atomic>
#include <csignal>

namespace ccr::guest {

// Sends write faults to the tracker, and fatal signals and refused system calls to the host. Uses libc.
void handle_signals();
void on_signal(int signal, siginfo_t* info, void* context);  // their handler

void arm_life_futex(std::atomic<uint32_t>& life);  // before the sandbox closes

// From now on the kernel refuses every system call that is not on a short list. Does not use libc.
void enter_sandbox();

// From now on every system call but the runtime's own raises SIGSYS, for the layer to answer.
void trap_programs_calls();

}  // namespace ccr::guest
