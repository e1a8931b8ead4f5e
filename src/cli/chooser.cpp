#include "cli/chooser.h"

#include <algorithm>

#include "base/hash.h"
#include "cli/cpu_flags.h"
#include "cli/rack_survival.h"
#include "cli/survey.h"
#include "control/ranking.h"

namespace ccr::cli {
namespace {

using directory::HostInfo;
using protocol::Role;
using protocol::Spec;

constexpr size_t kMaxCandidates = 8;
constexpr Duration kListingLifeForEachHost = 2ms;  // so a large `apply` reads for a twentieth of its time
constexpr Duration kAnswerLimit = 2s;

Result<> check_room_for_replicas(const std::vector<HostInfo>& hosts, const Spec& spec,
                                 const HostInfo& primary) {
  const HostInfo standby = CCR_TRY(hosts_with_room(hosts, spec, Role::kStandby, {primary.name}))[0];
  const HostInfo witness =
      CCR_TRY(hosts_with_room(hosts, spec, Role::kWitness, {primary.name, standby.name}))[0];
  const control::Ranking disks =
      control::rank_hosts(hosts, control::need_of_disk(spec, {witness.name}, spec.image_bytes), 0);
  if (disks.hosts.size() >= 2) return {};
  return fail(
      "{} needs room for a witness on three hosts' disks, so that one may fail, and only {}{} room ({})",
      spec.name, witness.name, disks.hosts.empty() ? " has" : " and " + disks.hosts[0].name + " have",
      disks.obstacles);
}

}  // namespace

Spec placed_on(Spec spec, uint64_t usable_features, const HostInfo& primary) {
  spec.cpu_features |= primary.cpu_features & usable_features;
  spec.rack = primary.rack;
  return spec;
}

Result<std::vector<HostInfo>> hosts_with_room(const std::vector<HostInfo>& hosts, const Spec& spec, Role role,
                                              const std::vector<std::string>& avoid) {
  const control::Need need{spec, role, avoid, control::preferred_host(spec, role)};
  control::Ranking ranking = control::rank_hosts(hosts, need, random_id());
  if (!ranking.hosts.empty()) return std::move(ranking.hosts);
  return fail("no host can take the {} of {} ({}){}", name_of(role), spec.name, ranking.obstacles,
              cpu_advice(ranking.obstacles, "add"));
}

Result<std::vector<HostInfo>> PrimaryChooser::choose(const Spec& spec, uint64_t usable_features) {
  const std::lock_guard lock(mutex_);
  if (Clock::now() >= listed_at_ + kListingLifeForEachHost * std::ssize(hosts_)) {
    hosts_ = CCR_TRY(cluster_.directory->hosts());
    gateways_ = CCR_TRY(cluster_.directory->gateways());
    listed_at_ = Clock::now();
  }
  std::vector<HostInfo> hosts = hosts_;
  // Where none seems to have room, any may have made some since.
  std::vector<HostInfo> asked = candidates(hosts, gateways_, spec, usable_features).value_or(hosts);
  std::ranges::copy_if(hosts, std::back_inserter(asked), [&](const HostInfo& host) {
    return host.name == spec.preferred_standby || host.name == spec.preferred_witness;
  });
  const Result<> all_answered = refresh(hosts, asked);
  CCR_TRY(cluster_.pause(0s));
  Result<std::vector<HostInfo>> best = candidates(hosts, gateways_, spec, usable_features);
  if (!best && !all_answered) {
    return fail("{}{}", all_answered.error().message, hosts.empty() ? "" : "; and " + best.error().message);
  }
  if (best) expected_primaries_[best->front().name] = best->front().primaries + 1;
  return best;
}

Result<> PrimaryChooser::refresh(std::vector<HostInfo>& hosts, const std::vector<HostInfo>& asked) const {
  Result<> outcome;
  for (const auto& [address, report] : ask_hosts(cluster_, addresses_of(asked), kAnswerLimit)) {
    const auto host = std::ranges::find(hosts, address, &HostInfo::address);
    if (report) {
      *host = with_report(*host, *report);
    } else {
      outcome = fail("the host {} does not answer: {}", host->name, report.error().message);
      hosts.erase(host);
    }
  }
  return outcome;
}

Result<std::vector<HostInfo>> PrimaryChooser::candidates(std::vector<HostInfo> hosts,
                                                         const std::vector<directory::GatewayInfo>& gateways,
                                                         const Spec& spec, uint64_t usable_features) {
  for (HostInfo& host : hosts) host.primaries = std::max(host.primaries, expected_primaries_[host.name]);
  if (spec.survives_rack) CCR_TRY(check_racks(spec, hosts));
  std::vector<HostInfo> best;
  Result<> first_problem;
  for (const HostInfo& host : CCR_TRY(hosts_with_room(hosts, spec, Role::kPrimary, {}))) {
    const Spec placed = placed_on(spec, usable_features, host);
    Result<> room = control::check_gateways(gateways, placed);
    if (room) room = check_room_for_replicas(hosts, placed, host);
    if (room) best.push_back(host);
    if (first_problem) first_problem = room;
    if (best.size() == kMaxCandidates) break;
  }
  if (best.empty()) return tl::unexpected(first_problem.error());
  return best;
}

}  // namespace ccr::cli
