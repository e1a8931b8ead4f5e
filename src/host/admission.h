// How copies come to a host: by request, or from its own disk at start. The calls block.
#pragma once

#include "host/copies.h"

namespace ccr::host {

// As control::Handler::admit.
Result<> admit(Services& services, Copies& copies, const control::Admission& admission,
               const std::function<bool()>& caller_gone);

// R8: opens the witness copies on disk, and removes those that are damaged or were never whole. One that
// a full disk keeps from opening is tried again later, on another thread.
void reopen_witness(Services& services, Copies& copies, const Path& path);
void reopen_witnesses(Services& services, Copies& copies);

// R12: the same for one bridge, and, on other threads, for all.
void reopen_bridge(Services& services, Copies& copies, const Path& path);
void reopen_bridges(Services& services);

}  // namespace ccr::host
