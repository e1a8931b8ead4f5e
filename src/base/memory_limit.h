// How much memory this process's container or service may have. Past that, Linux kills one of its processes.
#pragma once

#include "base/file.h"

namespace ccr {

// The least limit of its cgroup and of those above, or UINT64_MAX. Tests give another root.
uint64_t read_memory_limit(const Path& root);

uint64_t memory_limit();  // as at the first call

}  // namespace ccr
