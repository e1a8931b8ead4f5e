#include "gateway/reach.h"

#include <set>

namespace ccr::gateway {
namespace {

bool may_run(const Reach::Missed& missed, const Result<Listings>& listed) {
  return !listed || std::ranges::any_of(listed->hosts, [&](const directory::HostInfo& host) {
    return host.name == missed.host && host.primaries > 0;
  });
}

// Those that `other` serves well, if they include all that this gateway reaches.
std::set<protocol::WorkloadId> served_instead(const directory::GatewayInfo& other, const Reach& reach) {
  std::set<protocol::WorkloadId> served(other.serving.begin(), other.serving.end());
  for (const directory::PortFailure& failure : other.failures) served.erase(failure.workload);
  const auto is_served = [&](protocol::WorkloadId id) { return served.contains(id); };
  if (other.draining || !std::ranges::all_of(reach.reached, is_served)) served.clear();
  return served;
}

}  // namespace

Result<> check_reach(const Reach& reach, const Result<Listings>& listed) {
  std::set<protocol::WorkloadId> served_elsewhere;
  if (listed) {
    for (const directory::GatewayInfo& other : listed->gateways) {
      // One of 0.4.0 does not say what it misses.
      if (other.record_format >= directory::kNotarisedFormat)
        served_elsewhere.merge(served_instead(other, reach));
    }
  }
  for (const Reach::Missed& missed : reach.missed) {
    if (may_run(missed, listed) && (reach.reached.empty() || served_elsewhere.contains(missed.id)))
      return fail("the gateway is cut off from the primary of {} on {}", missed.workload, missed.host);
  }
  return {};
}

}  // namespace ccr::gateway
