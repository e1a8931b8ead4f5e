// Sends all that a replica holds, released or not, for `ccr recover --as`. It blocks.
#pragma once

#include "host/copies.h"
#include "net/blocking_link.h"

namespace ccr::host {

// As for a backup, and after the file's kDone come a kBytes for each later entry, and kDone again.
void serve_rescue(Services& services, Copies& copies, net::BlockingLink& link);

}  // namespace ccr::host
