// A host's end of an archive::Feed. Give each link a thread of its own.
#pragma once

#include "host/copies.h"

namespace ccr::host {

// The log comes from a witness's disk, so no copy waits for an archiver, or keeps anything in memory for it.
void serve_feed(Services& services, Copies& copies, net::BlockingLink& link);

}  // namespace ccr::host
