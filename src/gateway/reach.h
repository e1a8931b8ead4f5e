// Whether a gateway that misses some primaries should fail its health check. A pure function.
//
// A load balancer takes all workloads from a gateway that fails. So it fails only where that can do no harm:
// if it reaches no primary at all, or another gateway reaches all that it does, and more.
#pragma once

#include "directory/nodes.h"

namespace ccr::gateway {

struct Reach {
  struct Missed {
    protocol::WorkloadId id = 0;
    std::string workload;
    std::string host;  // its primary's
  };

  std::vector<protocol::WorkloadId> reached;
  std::vector<Missed> missed;  // none that is halted
};

struct Listings {
  std::vector<directory::HostInfo> hosts;
  std::vector<directory::GatewayInfo> gateways;
};

// Without etcd's listings, any primary may be running.
Result<> check_reach(const Reach& reach, const Result<Listings>& listed);

}  // namespace ccr::gateway
