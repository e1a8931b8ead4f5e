// A host's care of its stopgap logs, and both ends of their way into a witness (W6). The calls block.
#pragma once

#include "host/copies.h"
#include "net/blocking_link.h"

namespace ccr::host {

// Keeps files ready for its primaries and standbys, and removes the logs that are obsolete.
Chores::Chore stopgap_care(Services& services, Copies& copies);

// For the links of control/extension.h.
void serve_stopgap(Services& services, net::BlockingLink& link);
void serve_extension(Services& services, Copies& copies, net::BlockingLink& link);

}  // namespace ccr::host
