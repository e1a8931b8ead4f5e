// Leaves the top of the stack for the host, which unwinds it. An unwinder here would allocate, and write to
// the state that is about to be rolled back.
#pragma once

#include <ucontext.h>

namespace ccr::guest {

// Only the first call counts.
void keep_stack(const mcontext_t& interrupted);
void keep_own_stack();

}  // namespace ccr::guest
