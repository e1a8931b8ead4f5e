// What a host does over and over, whether or not it is listed in etcd.
#pragma once

#include "host/copies.h"

namespace ccr::host {

// The chores last for as long as their handles. Copies need the first, and the second need take_stock().
std::vector<Chores::Handle> keep_services(Services& services, Copies& copies);
std::vector<Chores::Handle> keep_disk(Services& services, Copies& copies);

}  // namespace ccr::host
