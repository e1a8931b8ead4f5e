// A host's end of `ccr backup` and of `ccr create --from`. Give each link a thread of its own.
#pragma once

#include "host/copies.h"

namespace ccr::host {

// Reads a witness's disk, gently and at low priority, so the guest and its primary do nothing for it.
void serve_backup(Services& services, Copies& copies, net::BlockingLink& link);
// Makes the record only once the whole image has arrived.
void serve_seed(Services& services, Copies& copies, net::BlockingLink& link);

}  // namespace ccr::host
