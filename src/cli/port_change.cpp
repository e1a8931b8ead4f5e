#include "cli/port_change.h"

#include "channel/program.h"
#include "cli/claims.h"
#include "cli/settings.h"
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

tl::unexpected<Error> changed_meanwhile(const Spec& workload) {
  return tl::unexpected(
      Error{"another command has changed the ports of " + workload.name + " meanwhile", ESTALE});
}

Result<> await_gateways(const Cluster& cluster, const Spec& before, const Spec& after, bool heeds_failures) {
  for (const Time limit = Clock::now() + kGatewayLimit;; CCR_TRY(cluster.pause(kPollInterval))) {
    std::vector<GatewayInfo> late = CCR_TRY(cluster.directory->gateways());
    std::erase_if(late, [&](const GatewayInfo& gateway) {
      return gateway.draining || !gateway.is_meant_for(after) || has_followed(gateway, before, after);
    });
    const Spec now = CCR_TRY(cluster.find(after.name)).spec;
    if (now.mappings() != after.mappings()) return changed_meanwhile(after);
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
  CCR_TRY(clear_claims(cluster, after));
  if (record.primary.id == 0) return fail("it is down");
  const Bytes program = CCR_TRY(cluster.host(record.primary.address).program(after.program_hash));
  return control::fit_streams(after, CCR_TRY(channel::inspect_program(program)));
}

Result<> change_ports(const Cluster& cluster, const Spec& wanted, const ChangeSpec& change_spec) {
  std::optional<Spec> before;
  CCR_TRY(change_spec([&](Spec& spec) -> Result<> {
    if (spec.mappings() != wanted.mappings()) before = spec;
    spec = Change{wanted, {"port"}}.applied_to(spec);
    return {};
  }));
  if (wanted.has_address()) return {};  // its ports are its own, and its primary opens them
  const Cluster steady = cluster.uninterruptible();
  Result<> followed = await_gateways(steady, before.value_or(wanted), wanted, true);
  if (!followed && before && followed.error().code != ESTALE) {
    const Result<> undone = change_spec([&](Spec& spec) -> Result<> {
      if (spec.mappings() != wanted.mappings() && spec.mappings() != before->mappings())
        return changed_meanwhile(spec);
      // As they were written, since a lone port may lead to another inner one.
      std::tie(spec.port, spec.port_map) = std::tie(before->port, before->port_map);
      return {};
    });
    if (!undone)
      return fail("{}; and its old ports could not return: {}", followed.error().message,
                  undone.error().message);
    CCR_TRY(await_gateways(steady, wanted, *before, false));
    followed = fail("{} keeps its ports: {}", wanted.name, followed.error().message);
  }
  tidy_claims(steady, wanted);
  return followed;
}

}  // namespace ccr::cli
