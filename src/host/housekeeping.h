// What a host does over and over.
#pragma once

#include "host/copies.h"

namespace ccr::host {

// The chores last for as long as their handles. Copies need the first, and the second need take_stock().
std::vector<Chores::Handle> keep_services(Services& services, Copies& copies);
std::vector<Chores::Handle> keep_disk(Services& services, Copies& copies);
// Those that read the list of hosts. They begin once this host is on it: when a whole fleet starts, etcd
// must first get everybody listed. `meeting` is that of KnownHosts.
std::vector<Chores::Handle> keep_company(Services& services, Chores::Chore meeting);

}  // namespace ccr::host
