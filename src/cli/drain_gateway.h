// `ccr drain` for a gateway, which follows a mark in etcd and lists the connections that it has left.
#pragma once

#include "cli/cluster.h"

namespace ccr::cli {

Result<bool> is_gateway(const Cluster& cluster, const std::string& name);  // running, or marked
Result<> drain_gateway(const Cluster& cluster, const std::string& name, bool undo);

}  // namespace ccr::cli
