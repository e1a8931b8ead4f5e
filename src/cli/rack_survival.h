// What `--survive rack` needs of the fleet, for `create`, `set` and `apply`. Pure functions.
#pragma once

#include "base/error.h"
#include "directory/nodes.h"

namespace ccr::cli {

// Fails unless a quorum of that workload's notaries, and disks in two racks, could outlive any one rack.
Result<> check_racks(const protocol::Spec& spec, const std::vector<directory::HostInfo>& hosts);

// For a workload that runs as in `record`, and is to have the settings of `wanted`. Returns the host to which
// its far witness must move first, or "" if it has one outside the primary's rack.
Result<std::string> plan_rack_survival(const protocol::Record& record, const protocol::Spec& wanted,
                                       const std::vector<directory::HostInfo>& hosts,
                                       const std::vector<directory::GatewayInfo>& gateways);

}  // namespace ccr::cli
