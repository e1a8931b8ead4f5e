// The listed daemons that cannot read a record with notaries. No link accepts them.
#pragma once

#include <span>

#include "directory/nodes.h"

namespace ccr::notary {

inline constexpr std::string_view kRefusedOn = "ccr 0.4.0 or older is refused, and runs on";

// Each as "host a" or "gateway g".
std::vector<std::string> old_daemons(std::span<const directory::HostInfo> hosts,
                                     std::span<const directory::GatewayInfo> gateways);

}  // namespace ccr::notary
