// A new or restored etcd lacks workloads that hosts hold, and only those hosts can say so. Blocks.
#pragma once

#include "cli/cluster.h"

namespace CLI {
class App;
}

namespace ccr::cli {

enum class AbsentHosts : uint8_t { kRefuse, kForget, kIgnoreOnce };

void declare_absent_hosts_flag(CLI::App& app, AbsentHosts& absent);

// Fails while any host that another remembers is absent, until etcd has once been seen to lack nothing.
Result<> await_all_hosts(const Cluster& cluster, AbsentHosts absent);

}  // namespace ccr::cli
