// Tells a guest's author what crashed it.
#pragma once

#include "channel/guest_process.h"
#include "copy/services.h"

namespace ccr::copy {

// Keeps the input on this host's disk, and logs an event with the backtrace. Both happen on another thread,
// while the guest restarts.
void report_crash(Services& services, const protocol::Spec& spec, const channel::Crash& crash);

}  // namespace ccr::copy
