// How copies come to a host: by request, or from its own disk at start. Both calls block.
#pragma once

#include "host/copies.h"

namespace ccr::host {

// As control::Handler::admit.
Result<> admit(Services& services, Copies& copies, const control::Admission& admission,
               const std::function<bool()>& caller_gone);

// R8: opens the witness copies on disk, and removes those that are damaged or were never whole.
void reopen_witnesses(Services& services, Copies& copies);

}  // namespace ccr::host
