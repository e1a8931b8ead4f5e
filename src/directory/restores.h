// Sees that etcd was restored from a snapshot, and marks that in etcd itself (R11). Any thread may call.
//
// Each revision takes a raft entry, so within one history a member's raft index less its revision, its
// "slack", starts above 0 and never falls. A restore keeps the revision and starts the index again. So the
// slack tells even a process that remembers nothing. It grows again by writes that change no key, which is
// why the first to see it leaves a mark. A record that is older than the mark may not be its workload's last.
#pragma once

#include "base/error.h"

namespace ccr::directory {

class Etcd;

// Returns whether etcd shows signs of a restore, however old. If so, it is marked by then.
Result<bool> mark_any_restore(Etcd& etcd);

}  // namespace ccr::directory
