// Tells the kernel what kind of work the calling thread does. Threads and processes that it starts inherit
// that. Neither needs privileges, and a refusal only costs time.
#pragma once

namespace ccr {

// Short bursts that replies wait for. Since Linux 6.12, such a thread preempts others as soon as it wakes.
void hasten_this_thread();

// Long work that must not delay replies. There is no way back.
void lower_priority();

}  // namespace ccr
