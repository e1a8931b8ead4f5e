// Keeps a guest from making state or output that a checkpoint would miss, and reports how it dies.
#pragma once

namespace ccr::guest {

// Sends write faults to the tracker, and fatal signals and refused system calls to the host. Uses libc.
void handle_signals();

// From now on the kernel refuses every system call that is not on a short list. Does not use libc.
void enter_sandbox();

}  // namespace ccr::guest
