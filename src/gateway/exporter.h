// A gateway's counters, as Prometheus and a health check see them. Any thread may call.
#pragma once

#include "gateway/metrics.h"
#include "metrics/server.h"

namespace ccr::gateway {

metrics::Source metrics_source(const std::string& name, const Metrics& counters);  // which must outlive it

}  // namespace ccr::gateway
