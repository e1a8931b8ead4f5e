// Leaves a signal handler without entering the kernel. Called last thing in the fault handler.
#pragma once

#include <ucontext.h>

namespace ccr::guest {

// The handler must block no signal. Returns, and so leaves it to the kernel, on a CPU that has no XSAVE or in
// a process that has a shadow stack.
void resume_from_signal(const ucontext_t& context);

}  // namespace ccr::guest
