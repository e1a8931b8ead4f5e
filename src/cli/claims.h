// Whether a workload may have a name, a port or an address. Sealed records decide that, and etcd's claims
// only keep two commands from taking one at once (directory/claims.h). Blocks; any thread may call.
#pragma once

#include "cli/absent_hosts.h"

namespace ccr::cli {

// Fails if hosts hold a workload that has any of them, whatever etcd says of it. It asks every host, so call
// it once for all that a command creates or changes. Those named in `leaving` are about to be deleted.
Result<> check_unclaimed(const Cluster& cluster, std::span<const protocol::Spec> wanted,
                         AbsentHosts absent = AbsentHosts::kIgnoreOnce,
                         std::span<const protocol::Spec> leaving = {});

// Before the write that claims them: drops the void claims that are in its way, and fails if any other is.
Result<> clear_claims(const Cluster& cluster, const protocol::Spec& spec);

// After a change or a deletion. Nothing depends on it but the commands of 0.6.0, which believe every claim.
void tidy_claims(const Cluster& cluster, const protocol::Spec& workload);

}  // namespace ccr::cli
