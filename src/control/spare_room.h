// Whether the witnesses that one host's death would cost could be placed elsewhere (R9). A pure function.
#pragma once

#include "directory/nodes.h"
#include "protocol/replication/shared_disks.h"

namespace ccr::control {

// A stopgap log lasts only for a while. So for each witness's host, the hosts to which rank_hosts would offer
// the successor need room for all witnesses there. Nothing is said while a replica's host is unlisted.
std::optional<std::string> why_short_of_room(const std::vector<directory::HostInfo>& hosts,
                                             const protocol::Record& record, uint64_t resident_bytes,
                                             const protocol::SharedDisks& shared);

}  // namespace ccr::control
