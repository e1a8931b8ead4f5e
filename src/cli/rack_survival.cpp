#include "cli/rack_survival.h"

#include <fmt/ranges.h>

#include "base/hash.h"
#include "control/ranking.h"
#include "protocol/record/notary.h"
#include "protocol/record/notary_seats.h"

namespace ccr::cli {

using directory::HostInfo;
using protocol::Role;

constexpr size_t kLeastRacks = 3;

Result<> check_racks(const protocol::Spec& spec, const std::vector<HostInfo>& hosts) {
  std::vector<protocol::Site> sites;
  std::map<std::string, size_t> sizes;
  std::set<std::string> with_disks;
  for (const HostInfo& host : hosts) {
    if (host.rack.empty() || host.draining || host.record_format < directory::format_of(spec)) continue;
    sites.push_back({host.name, host.rack});
    ++sizes[host.rack];
    if (!host.roles.empty()) with_disks.insert(host.rack);
  }
  const std::vector<protocol::Site> seats = choose_seats(sites, spec.rack);
  if (seats.size() == protocol::kNotaries && !crowding_of(seats, spec.rack).needs_one_rack) {
    if (with_disks.size() >= kLeastRacks) return {};
    return fail(
        "--survive rack needs three racks whose hosts take copies, since a workload that has left its own "
        "still needs a witness in another; outside {} there are only notaries",
        fmt::join(with_disks, " and "));
  }
  std::vector<std::string> found;
  found.reserve(sizes.size());
  for (const auto& [rack, size] : sizes) found.push_back(fmt::format("{} in rack {}", size, rack));
  return fail(
      "--survive rack needs three racks, for five notaries of which no rack has over two, and of hosts that "
      "can serve it there are {}",
      found.empty() ? "none with a --rack" : fmt::format("only {}", fmt::join(found, " and ")));
}

Result<std::string> plan_rack_survival(const protocol::Record& record, const protocol::Spec& wanted,
                                       const std::vector<HostInfo>& hosts,
                                       const std::vector<directory::GatewayInfo>& gateways) {
  CCR_TRY(check_racks(wanted, hosts));
  CCR_TRY(control::check_gateways(gateways, wanted));
  const auto listed = [&](const std::string& name) {
    return std::ranges::find(hosts, name, &HostInfo::name);
  };
  std::set<std::string> involved;
  for (const protocol::Member& member : record.members()) involved.insert(member.host);
  for (const protocol::Notary& notary : record.notaries) involved.insert(notary.host);
  for (const std::string& name : involved) {
    if (listed(name) == hosts.end()) return fail("{} has a part in it, and is not running", name);
    if (listed(name)->record_format < directory::format_of(wanted))
      return fail("{} has a part in it, and runs ccr 0.5, which knows no --survive rack: upgrade it first",
                  name);
  }
  if (record.primary.id == 0 || listed(record.primary.host)->rack.empty())
    return fail("its primary is on no host with a --rack");

  const std::string& own_rack = listed(record.primary.host)->rack;
  const auto will_do = [&](const protocol::Member& witness) {
    const std::string& rack = listed(witness.host)->rack;
    return !rack.empty() && rack != own_rack &&
           (wanted.preferred_witness.empty() || wanted.preferred_witness == witness.host);
  };
  if (std::ranges::any_of(record.witnesses(), will_do)) return "";
  control::Need need = control::need_for(record, Role::kWitness);
  need.spec = wanted;
  need.wanted = wanted.preferred_witness;
  need.avoid_racks = {own_rack};
  const control::Ranking ranking = control::rank_hosts(hosts, need, random_id());
  if (!ranking.hosts.empty()) return ranking.hosts.front().name;
  return fail("no host outside rack {} can take its witness ({}){}", own_rack, ranking.obstacles,
              need.wanted.empty() ? "" : "; name another, or add --unset witness");
}

}  // namespace ccr::cli
