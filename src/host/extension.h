// Both ends of the way from stopgap logs into a witness (W6), for the links of control/extension.h. The calls
// block.
#pragma once

#include "host/copies.h"
#include "net/blocking_link.h"

namespace ccr::host {

void serve_stopgap(Services& services, net::BlockingLink& link);
void serve_extension(Services& services, Copies& copies, net::BlockingLink& link);

}  // namespace ccr::host
