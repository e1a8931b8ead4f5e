// Both ends of the way from stopgap logs into a witness (W6), for the links of control/extension.h. The calls
// block.
#pragma once

#include "host/copies.h"
#include "net/blocking_link.h"
#include "protocol/recovery/chain.h"

namespace ccr::host {

using protocol::recovery::Chain;
using VisitEntries = std::function<Result<>(const std::vector<protocol::Entry>&)>;

// Fails with EBUSY while a primary feeds that witness.
Result<Chain> find_chain(const CopyRef& witness, const std::vector<protocol::Stretch>& all);
// From the logs' hosts. Each entry is checked against the one before.
Result<> fetch_chain(Services& services, const Chain& chain, const VisitEntries& visit);

void serve_stopgap(Services& services, net::BlockingLink& link);
void serve_extension(Services& services, Copies& copies, net::BlockingLink& link);

}  // namespace ccr::host
