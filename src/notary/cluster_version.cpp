#include "notary/cluster_version.h"

namespace ccr::notary {

std::vector<std::string> old_daemons(std::span<const directory::HostInfo> hosts,
                                     std::span<const directory::GatewayInfo> gateways) {
  std::vector<std::string> old;
  for (const directory::HostInfo& host : hosts) {
    if (host.record_format < directory::kNotarisedFormat) old.push_back("host " + host.name);
  }
  for (const directory::GatewayInfo& gateway : gateways) {
    if (gateway.record_format < directory::kNotarisedFormat) old.push_back("gateway " + gateway.name);
  }
  return old;
}

}  // namespace ccr::notary
