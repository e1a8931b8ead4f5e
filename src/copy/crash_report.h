// Tells a guest's author what crashed it, and what it was refused.
#pragma once

#include "channel/guest_process.h"
#include "copy/services.h"

namespace ccr::copy {

// Keeps the input on this host's disk, and logs an event with the backtrace. Both happen on another thread,
// while the guest restarts.
void report_crash(Services& services, const protocol::Spec& spec, const channel::Crash& crash);

// Those of deleted workloads, and any that are old. It may wait for etcd.
void remove_unwanted_inputs(Services& services);

// In the guest's log, and as events.
void report_refusals(Services& services, const protocol::Spec& spec,
                     const std::vector<channel::Refusal>& refusals);

}  // namespace ccr::copy
