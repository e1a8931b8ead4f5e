// A host's care of its stopgap logs (W6).
#pragma once

#include "host/copies.h"

namespace ccr::host {

// Reads the logs that it found at its start, and keeps files ready for its primaries and standbys.
Chores::Chore stopgap_care(Services& services, Copies& copies);

// These two wait for no disk.
void report_stopgaps(Services& services, control::HostReport& report);
std::vector<control::UnusableCopy> unusable_stopgaps(Services& services);

}  // namespace ccr::host
