// Passes what guests write on to their standbys' hosts, so that `ccr logs` has it after a failover. No reply
// waits for this, and a host's death loses the last tenth of a second.
#pragma once

#include "host/copies.h"

namespace ccr::host {

Chores::Chore log_relay(Services& services, Copies& copies);
void relay_log_now(Services& services, const CopyRef& primary);  // before it hands over; blocks

}  // namespace ccr::host
