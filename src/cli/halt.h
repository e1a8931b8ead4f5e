// What commands do about a workload that its timer or its full heap has halted.
#pragma once

#include "cli/cluster.h"

namespace ccr::cli {

// Gives it a primary again, whose guest gets no callback, so that its copies can move and be replaced.
Result<> suspend(const Cluster& cluster, const protocol::Spec& spec);

// Whether that member's host has it whole.
bool is_whole(const Cluster& cluster, const protocol::Record& record, const protocol::Member& member);

// Nothing replaces the witness of such a workload. If that is lost, this suspends it, and waits for a new
// one.
Result<> renew_witness(const Cluster& cluster, const protocol::Record& record);

// After a recovery to `record`, whose timer had crashed the guest. Fails if it does so again.
Result<> watch_timer(const Cluster& cluster, const protocol::Record& record);

}  // namespace ccr::cli
