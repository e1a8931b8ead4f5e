// The steps of `ccr set --port` around its swap: its checks, and the gateways. These block.
#pragma once

#include <functional>

#include "cli/cluster.h"

namespace ccr::cli {

Result<> check_port_change(const Cluster& cluster, const protocol::Record& record, protocol::Spec after);

using SpecEdit = std::function<Result<>(protocol::Spec&)>;
using ChangeSpec = std::function<Result<>(const SpecEdit&)>;  // swaps what the edit makes of the sealed one

// Gives the workload the ports of `wanted`, and waits for the gateways, also if it had them already. If a
// gateway cannot open one, it takes its change back, unless another command has changed the ports since.
Result<> change_ports(const Cluster& cluster, const protocol::Spec& wanted, const ChangeSpec& change_spec);

}  // namespace ccr::cli
