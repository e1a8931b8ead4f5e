#include "cli/address_change.h"

#include "cli/claims.h"
#include "cli/survey.h"
#include "cli/upgrade.h"
#include "directory/claims.h"

namespace ccr::cli {
namespace {

protocol::Spec with_address(protocol::Spec spec, const std::string& address) {
  spec.address = address;
  return spec;
}

}  // namespace

Result<> check_address_change(const Cluster& cluster, const protocol::Record& record,
                              const std::string& address) {
  // A host of 0.5.0 could then be given entries and archives that it cannot read.
  if (address.empty())
    return fail("it keeps an address: for gateways, back it up and `ccr create --from` that");
  const protocol::Spec wanted = with_address(record.spec, address);
  CCR_TRY(clear_claims(cluster, wanted));
  const auto too_old = [](const std::string& name) {
    return fail("{} runs ccr 0.5, which knows no address: upgrade it first", name);
  };
  const std::set<std::string> involved = addresses_in(record);
  for (const directory::HostInfo& host : CCR_TRY(cluster.directory->hosts())) {
    const bool is_notary = std::ranges::count(record.notaries, host.name, &protocol::Notary::host) > 0;
    if (host.record_format < directory::kAddressFormat && (is_notary || involved.contains(host.address)))
      return too_old(host.name);
    if (host.name == record.primary.host && !host.why_not_serve(wanted).empty())
      return fail("its primary is on {}, and {}", host.name, host.why_not_serve(wanted));
  }
  // It would keep the port open.
  for (const directory::GatewayInfo& gateway : CCR_TRY(cluster.directory->gateways())) {
    if (gateway.record_format < directory::kAddressFormat && gateway.is_meant_for(record.spec))
      return too_old(gateway.name);
  }
  return {};
}

// The primary claims the address with its swap, but not if it runs 0.6.0.
Result<> change_address(const Cluster& cluster, const protocol::Spec& running, const std::string& address) {
  const protocol::Spec wanted = with_address(running, address);
  directory::Reservation reservation(*cluster.directory);
  if (wanted.claims() != running.claims()) CCR_TRY(reservation.take(wanted));
  Result<> changed;
  if (running.address != address)
    changed = upgrade_workload(cluster, running, {wanted}, {.address = address});
  tidy_claims(cluster, running);
  return changed;
}

}  // namespace ccr::cli
