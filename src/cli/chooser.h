// Where new workloads start. Blocks; any thread may call.
#pragma once

#include <map>
#include <mutex>

#include "cli/cluster.h"

namespace ccr::cli {

// What a workload takes from its first primary's host.
protocol::Spec placed_on(protocol::Spec spec, uint64_t usable_features, const directory::HostInfo& primary);

// Fails, and says why, unless one of the hosts has room for a copy. Best first. A pure function.
Result<std::vector<directory::HostInfo>> hosts_with_room(const std::vector<directory::HostInfo>& hosts,
                                                         const protocol::Spec& spec, protocol::Role role,
                                                         const std::vector<std::string>& avoid);

// What etcd says of a host may be a second old, so it asks the best few themselves. It also remembers its
// own choices, so that workloads that start together spread evenly.
class PrimaryChooser {
 public:
  explicit PrimaryChooser(const Cluster& cluster) : cluster_(cluster) {}

  // Hosts that could be the primary and leave room for all replicas, best first.
  Result<std::vector<directory::HostInfo>> choose(const protocol::Spec& spec, uint64_t usable_features);

 private:
  // Replaces the entries of `asked` with what those hosts say now, and drops those that are silent.
  Result<> refresh(std::vector<directory::HostInfo>& hosts,
                   const std::vector<directory::HostInfo>& asked) const;
  Result<std::vector<directory::HostInfo>> candidates(std::vector<directory::HostInfo> hosts,
                                                      const std::vector<directory::GatewayInfo>& gateways,
                                                      const protocol::Spec& spec, uint64_t usable_features);

  const Cluster& cluster_;
  std::mutex mutex_;
  std::vector<directory::HostInfo> hosts_;
  std::vector<directory::GatewayInfo> gateways_;
  Time listed_at_{};
  std::map<std::string, uint64_t> expected_primaries_;  // by host
};

}  // namespace ccr::cli
