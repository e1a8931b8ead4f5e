// A daemon's log. Threads that log only add to a bounded queue, and one thread writes that to standard
// output, so a reader that stops delays nobody. Lines that do not fit are dropped and counted, and the log
// says how many where they are missing. Any thread may call.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "base/time.h"

namespace ccr {

Result<> queue_log();  // from now on spdlog writes to the queue; call it once, before other threads log
void drain_log(Duration patience);  // waits for the queue to be written, but no longer than that
uint64_t dropped_log_lines();

// For a process that must stop now. It lets the queue be written, and has the process abort within 200 ms
// even if the caller's last words then block.
void prepare_to_abort();

}  // namespace ccr
