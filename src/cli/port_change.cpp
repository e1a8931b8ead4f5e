#include "cli/port_change.h"

#include "channel/program.h"
#include "control/program_fit.h"

namespace ccr::cli {
namespace {

using directory::GatewayInfo;
using protocol::Spec;

constexpr Duration kGatewayLimit = 15s, kPollInterval = 20ms;

bool has_followed(const GatewayInfo& gateway, const Spec& before, const Spec& after) {
  const auto is_open = [&](const PortMapping& one) {
    return gateway.ports.contains(one.port) && gateway.ports.at(one.port) == one.inner;
  };
  const auto is_as_wanted = [&](uint16_t port) {
    return !gateway.ports.contains(port) || std::ranges::count(after.ports(), port) != 0;
  };
  return std::ranges::all_of(after.mappings(), is_open) && std::ranges::all_of(before.ports(), is_as_wanted);
}

Result<> await_gateways(const Cluster& cluster, const Spec& before, const Spec& after, bool heeds_failures) {
  for (const Time limit = Clock::now() + kGatewayLimit;; CCR_TRY(cluster.pause(kPollInterval))) {
    std::vector<GatewayInfo> late = CCR_TRY(cluster.directory->gateways());
    std::erase_if(late, [&](const GatewayInfo& gateway) {
      return gateway.draining || !gateway.is_meant_for(after) || has_followed(gateway, before, after);
    });
    if (late.empty()) return {};
    for (const GatewayInfo& gateway : late) {
      const auto failure = std::ranges::find(gateway.failures, after.id, &directory::PortFailure::workload);
      if (heeds_failures && failure != gateway.failures.end())
        return fail("gateway {}: {}", gateway.name, failure->reason);
    }
    if (Clock::now() > limit) return fail("gateway {} has not changed its ports", late[0].name);
  }
}

}  // namespace

Result<> check_port_change(const Cluster& cluster, const protocol::Record& record, Spec after) {
  for (const directory::HostInfo& host : CCR_TRY(cluster.directory->hosts())) {
    const protocol::Member* standby = record.replica(protocol::Role::kStandby);
    const bool may_serve =
        host.name == record.primary.host || (standby != nullptr && host.name == standby->host);
    if (const std::string why = host.why_not_serve(after); may_serve && !why.empty())
      return fail("it has a copy on {}, and {}", host.name, why);
  }
  for (const GatewayInfo& gateway : CCR_TRY(cluster.directory->gateways())) {
    if (gateway.is_meant_for(after) && gateway.record_format < directory::kAddressFormat)
      return fail("gateway {} runs ccr 0.5, and would keep the old ports", gateway.name);
  }
  CCR_TRY(cluster.directory->check_unclaimed(after));
  if (record.primary.id == 0) return fail("it is down");
  const Bytes program = CCR_TRY(cluster.host(record.primary.address).program(after.program_hash));
  return control::fit_streams(after, CCR_TRY(channel::inspect_program(program)));
}

// A port is freed last, so that no gateway leads another workload's clients here. And only as the record then
// has it, since a swap that failed may have been made.
Result<> change_ports(const Cluster& cluster, const Spec& before, const Spec& after,
                      const std::function<Result<>(const Spec&)>& record) {
  if (after.has_address()) return record(after);  // its ports are its own, and its primary opens them
  const Cluster steady = cluster.uninterruptible();
  Result<> outcome = cluster.directory->claim_ports(after);
  if (outcome) {
    CCR_TRY(record(after));
    outcome = await_gateways(steady, before, after, true);
    if (!outcome)
      CCR_TRY(record(before).and_then([&] { return await_gateways(steady, after, before, false); }));
  }
  const Spec recorded = CCR_TRY(steady.find(before.name)).spec;
  CCR_TRY(steady.directory->free_ports_but(
      before, recorded.id == before.id ? recorded.ports() : std::vector<uint16_t>()));
  return outcome ? outcome : fail("{} keeps its ports: {}", before.name, outcome.error().message);
}

}  // namespace ccr::cli
