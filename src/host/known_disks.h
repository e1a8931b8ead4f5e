// The file in which a host keeps its DiskMap, so that neither a restart nor an empty etcd makes it forget a
// second disk. See docs/formats/disks.md. The calls block.
#pragma once

#include "base/file.h"
#include "directory/disk_map.h"
#include "host/chores.h"

namespace ccr::notary {
class Roster;
}

namespace ccr::host {

// Only a cluster of several disks has the file, so even a damaged one shows that much.
directory::DiskMap load_known_disks(const Path& data);
Result<> save_known_disks(const Path& data, const directory::DiskMap& disks);

// Gives the roster what the file has, so call it before any copy runs. The chore saves what it learns.
Chores::Chore keep_known_disks(const Path& data, notary::Roster& roster);

}  // namespace ccr::host
