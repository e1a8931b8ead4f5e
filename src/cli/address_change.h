// Gives a running workload another address, or its first in place of gateways. That ends its connections,
// and keeps its state. It goes the way of a resize (R14), so one swap brings a new term and copies that are
// ready for the new address. Any thread may call.
#pragma once

#include "cli/cluster.h"

namespace ccr::cli {

Result<> check_address_change(const Cluster& cluster, const protocol::Record& record,
                              const std::string& address);
Result<> change_address(const Cluster& cluster, const protocol::Spec& running, const std::string& address);

}  // namespace ccr::cli
