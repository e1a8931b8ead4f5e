// A host's report, as Prometheus and a health check see it. Pure functions.
#pragma once

#include "base/error.h"
#include "control/messages.h"
#include "metrics/page.h"

namespace ccr::host {

metrics::Page metrics_page(const control::HostReport& report, bool registered);
Result<> check_health(const control::HostReport& report);

}  // namespace ccr::host
