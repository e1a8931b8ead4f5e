// Passes on the notes that this host's copies have left behind (R8): to the floor in etcd, which every later
// primary reads, and to a primary that began before that. A note is dropped once that primary has heard it,
// the floor has passed it, or the workload was deleted or recovered by force.
#pragma once

#include "host/services.h"

namespace ccr::host {

// Loads the notes, and starts the threads that save them and pass them on. The future is ready once each has
// been offered to etcd. Until then a witness might find company in this host, and be restored unchallenged.
std::future<void> start_notes(Services& services);

}  // namespace ccr::host
