// Keeps the kernel's memory management out of a run. A heap that grows in a burst takes the process's lock on
// its mappings, and a thread that loses its core meanwhile holds up the others. A refusal costs only speed.
#pragma once

namespace ccr::load {

void keep_freed_memory();  // before any thread starts

// Faults in what one server's traders need in a burst, on huge pages.
void prepare_this_threads_heap();

}  // namespace ccr::load
