// What earlier releases noted on this host's disk under records without notaries, for `ccr recover --hosts`.
#pragma once

#include "host/services.h"

namespace ccr::host {

// From then on it removes the records of deleted workloads, and reports what a forced recovery has lost.
void load_legacy_notes(Services& services);
void report_legacy_notes(Services& services, control::HostReport& report);

}  // namespace ccr::host
