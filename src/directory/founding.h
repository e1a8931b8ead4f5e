// An etcd that has lost everything looks like a new one, and so do hosts that never held a workload. Only an
// operator can tell them apart. The calls block.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

// Whether etcd has a record, a tombstone, or the mark of found_cluster().
Result<bool> is_founded(Directory& directory);
Result<> found_cluster(Directory& directory);

}  // namespace ccr::directory
