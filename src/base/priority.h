// Scheduling of long work.
#pragma once

namespace ccr {

// The calling thread, and those that it starts, give way to threads that a reply may be waiting for. It needs
// no privileges, and there is no way back.
void lower_priority();

}  // namespace ccr
