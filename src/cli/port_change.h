// The steps of `ccr set --port` around its swap: the ports' keys in etcd, and the gateways. These block.
#pragma once

#include <functional>

#include "cli/cluster.h"

namespace ccr::cli {

Result<> check_port_change(const Cluster& cluster, const protocol::Record& record, protocol::Spec after);

// `record` swaps the ports of a spec into the record. If a gateway cannot open one, it gets the old ones
// again.
Result<> change_ports(const Cluster& cluster, const protocol::Spec& before, const protocol::Spec& after,
                      const std::function<Result<>(const protocol::Spec&)>& record);

}  // namespace ccr::cli
