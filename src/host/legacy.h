// The host's part in guarding records without notaries. It goes with src/legacy.
#pragma once

#include "host/services.h"

namespace ccr::host {

struct LegacyNotes {
  std::future<void> offered{};  // if the disk had any
  Chores::Handle starter{};     // otherwise their threads start with the first
};

// Loads the notes, and starts the threads that save and publish them. The future is ready once each has been
// offered to etcd. Until then a witness of 0.4.0 might find company in this host, and be restored
// unchallenged.
LegacyNotes start_legacy_notes(Services& services);

void report_legacy_notes(Services& services, control::HostReport& report);
control::HostRecollection read_legacy_notes(Services& services, protocol::WorkloadId workload);

}  // namespace ccr::host
