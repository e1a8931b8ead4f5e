#include "cli/drain_gateway.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using directory::GatewayInfo;

constexpr Duration kPatience = 10s;
constexpr Duration kPollInterval = 100ms;

// Nothing if it is not running.
Result<std::optional<GatewayInfo>> await_state(const Cluster& cluster, const std::string& name,
                                               bool draining) {
  for (const Time limit = Clock::now() + kPatience; Clock::now() < limit;
       CCR_TRY(cluster.pause(kPollInterval))) {
    std::optional<GatewayInfo> gateway = CCR_TRY(cluster.directory->gateway(name));
    if (!gateway || gateway->draining == draining) return gateway;
  }
  return fail("{} is marked, but has not followed: is it stuck, or older than 0.4.0?", name);
}

void show_clients(const GatewayInfo& gateway) {
  std::vector<Row> rows{{"WORKLOAD", "CONNECTIONS", "FROM"}};
  uint64_t total = 0;
  for (const directory::ClientsLeft& left : gateway.left) {
    total += left.count;
    rows.push_back({left.workload, std::to_string(left.count),
                    fmt::format("{}{}", fmt::join(left.addresses, " "),
                                left.count > left.addresses.size() ? " ..." : "")});
  }
  std::sort(rows.begin() + 1, rows.end());
  if (total == 0)
    return say("{0} is drained, and can be stopped; `ccr drain {0} --undo` lets it accept connections again",
               gateway.name);
  say("{} accepts no more connections, and has {} left:", gateway.name, total);
  for (const std::string& line : align(rows)) say("{}", line);
}

}  // namespace

Result<bool> is_gateway(const Cluster& cluster, const std::string& name) {
  if (CCR_TRY(cluster.directory->gateway(name))) return true;
  return cluster.directory->is_draining(GatewayInfo::mark_of(name));
}

Result<> drain_gateway(const Cluster& cluster, const std::string& name, bool undo) {
  if (!CCR_TRY(is_gateway(cluster, name))) return fail("no gateway named {} is running", name);
  const bool was_draining = CCR_TRY(cluster.directory->is_draining(GatewayInfo::mark_of(name)));
  CCR_TRY(cluster.directory->set_draining(GatewayInfo::mark_of(name), !undo));
  if (was_draining == undo)
    cluster.log_event("", "gateway " + name + (undo ? " accepts connections again" : " is being drained"));
  const std::optional<GatewayInfo> gateway = CCR_TRY(await_state(cluster, name, !undo));
  if (!gateway) {
    say("{} is not running, and will accept {}connections when it starts", name, undo ? "" : "no ");
  } else if (!undo) {
    show_clients(*gateway);
  } else if (gateway->failures.empty()) {
    say("{} accepts connections again", name);
  } else {
    return fail("{}: {}; it will keep trying", name, gateway->failures[0].reason);
  }
  return {};
}

}  // namespace ccr::cli
