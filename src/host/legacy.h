// What earlier releases noted on this host's disk under records without notaries, for `ccr recover --hosts`.
#pragma once

#include "host/services.h"

namespace ccr::host {

void load_legacy_notes(Services& services);  // and from then on removes the records of deleted workloads
void report_legacy_notes(Services& services, control::HostReport& report);

}  // namespace ccr::host
