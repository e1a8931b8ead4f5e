// Whether every running host has had time to list itself since etcd was made or restored. Until then, hosts
// that nobody knows of may hold workloads that etcd has lost. The calls block.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

// Returns once they have. `wait` must let that much time pass, and is not called if it has already.
Result<> await_hosts_listed(Directory& directory, const std::function<Result<>(Duration)>& wait);

Result<> note_hosts_listed(Directory& directory);  // for a caller that has started them all, and seen them

}  // namespace ccr::directory
