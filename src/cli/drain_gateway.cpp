#include "cli/drain_gateway.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using directory::GatewayInfo;

constexpr Duration kPatience = 10s;
constexpr Duration kPollInterval = 100ms;

// All that are listed under the name, since all obey its mark.
Result<std::vector<GatewayInfo>> await_state(const Cluster& cluster, const std::string& name, bool draining) {
  for (const Time limit = Clock::now() + kPatience; Clock::now() < limit;
       CCR_TRY(cluster.pause(kPollInterval))) {
    std::vector<GatewayInfo> gateways = CCR_TRY(cluster.directory->gateways_named(name));
    if (std::ranges::count(gateways, !draining, &GatewayInfo::draining) == 0) return gateways;
  }
  return fail("{} is marked, but has not followed: is it stuck, or older than 0.4.0?", name);
}

void show_clients(const std::string& name, const std::vector<GatewayInfo>& gateways) {
  std::vector<Row> rows{{"WORKLOAD", "CONNECTIONS", "FROM"}};
  uint64_t total = 0;
  for (const GatewayInfo& gateway : gateways) {
    for (const directory::ClientsLeft& left : gateway.left) {
      total += left.count;
      rows.push_back({left.workload, std::to_string(left.count),
                      fmt::format("{}{}", fmt::join(left.addresses, " "),
                                  left.count > left.addresses.size() ? " ..." : "")});
    }
  }
  std::sort(rows.begin() + 1, rows.end());
  if (total == 0)
    return say("{0} is drained, and can be stopped; `ccr drain {0} --undo` lets it accept connections again",
               name);
  say("{} accepts no more connections, and has {} left:", name, total);
  for (const std::string& line : align(rows)) say("{}", line);
}

}  // namespace

Result<bool> is_gateway(const Cluster& cluster, const std::string& name) {
  if (!CCR_TRY(cluster.directory->gateways_named(name)).empty()) return true;
  return cluster.directory->is_draining(GatewayInfo::mark_of(name));
}

Result<> drain_gateway(const Cluster& cluster, const std::string& name, bool undo) {
  if (!CCR_TRY(is_gateway(cluster, name))) return fail("no gateway named {} is running", name);
  const bool was_draining = CCR_TRY(cluster.directory->is_draining(GatewayInfo::mark_of(name)));
  CCR_TRY(cluster.directory->set_draining(GatewayInfo::mark_of(name), !undo));
  if (was_draining == undo)
    cluster.log_event("", "gateway " + name + (undo ? " accepts connections again" : " is being drained"));
  const std::vector<GatewayInfo> gateways = CCR_TRY(await_state(cluster, name, !undo));
  if (gateways.size() > 1)
    note(fmt::format("warning: {} gateways are named {}, and this goes for all", gateways.size(), name));
  if (gateways.empty()) {
    say("{} is not running, or is frozen or cut off from etcd; it will accept {}connections when it returns",
        name, undo ? "" : "no ");
  } else if (!undo) {
    show_clients(name, gateways);
  } else {
    for (const GatewayInfo& gateway : gateways) {
      if (!gateway.failures.empty())
        return fail("{}: {}; it will keep trying", name, gateway.failures[0].reason);
    }
    say("{} accepts connections again", name);
  }
  return {};
}

}  // namespace ccr::cli
