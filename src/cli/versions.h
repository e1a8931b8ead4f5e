// Which version of ccr each daemon runs, and which the cluster has reached. Pure functions.
#pragma once

#include "cli/cluster.h"
#include "directory/nodes.h"

namespace ccr::cli {

// Daemons before 0.5 do not say, so theirs is told from what they publish.
std::string version_of(const directory::HostInfo& host);  // empty if only a record names it
std::string version_of(const directory::GatewayInfo& gateway);

struct ClusterVersion {
  std::string version;                    // the oldest daemon's
  std::vector<std::string> held_back_by;  // the daemons that are older than another, such as "host a1"
};
ClusterVersion cluster_version(const std::vector<directory::HostInfo>& hosts,
                               const std::vector<directory::GatewayInfo>& gateways);

// Fails if a gateway that would serve it, or a host that has a part in it, could not read that record.
Result<> check_may_publish(const Cluster& cluster, const protocol::Record& record);

}  // namespace ccr::cli
