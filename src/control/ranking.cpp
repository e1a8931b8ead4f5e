#include "control/ranking.h"

#include <algorithm>
#include <map>
#include <random>
#include <tuple>

#include "base/units.h"
#include "channel/cpu_names.h"
#include "channel/program.h"

namespace ccr::control {
namespace {

using directory::HostInfo;
using protocol::Role;

constexpr const char* kShunned = "it has just failed, and is passed over for now";
constexpr double kFullLink = 0.9;
constexpr size_t kNamesPerObstacle = 3;
// Load is counted in copies of the role.
constexpr double kWeightOfOtherCopy = 0.3;
constexpr double kWeightOfResync = 1;
constexpr double kWeightOfFullness = 4;

double share(uint64_t used, uint64_t capacity) {
  return capacity == 0 ? 0 : static_cast<double>(used) / static_cast<double>(capacity);
}

// Protection, or a workload that is down, matters more than what a host is meant for.
bool can_stand_in(const HostInfo& host, const Need& need) {
  if (!need.wanted.empty() && !need.successor) return false;
  if (need.role == Role::kStandby) return host.has_role(Role::kPrimary);
  return need.role == Role::kPrimary && need.source && host.has_role(Role::kStandby);
}

bool has_room(const HostInfo& host, uint64_t used, uint64_t capacity, uint64_t needed) {
  return used < capacity && (host.overcommit || needed <= capacity - used);
}

// Of memory, or for a witness of disk. The workload's own spares do not count, where they would give way. Nor
// do other racks' standbys, for one of this rack.
uint64_t room_taken(const HostInfo& host, const Need& need) {
  const bool on_disk = need.role == Role::kWitness;
  uint64_t used = on_disk ? host.disk_used : host.memory_used;
  if (need.role == Role::kStandby && host.rack == need.spec.rack) used -= std::min(used, host.memory_lent);
  // Only the host knows how much its standbys hold, and what else gives way to a restore.
  if (need.evicts && (host.standbys > 0 || host.name == need.last_host.host)) return 0;
  if (need.role == Role::kPrimary && !need.source_progress) return used;
  uint64_t freed = 0;
  for (const directory::Spare& spare : host.spares) {
    if (spare.workload == need.spec.id) freed += on_disk ? spare.disk_bytes : spare.memory_bytes;
  }
  if (freed == 0 && host.name == need.old_image_on) freed = need.spec.heap_bytes;
  return used - std::min(used, freed);
}

// Less is better. A standby with an old image is sent only what has changed.
int rank_by_past(const HostInfo& host, const Need& need) {
  if (need.source) return host.name == need.last_host.host && host.boot != need.last_host.boot ? -1 : 0;
  if (need.role != Role::kStandby) return 0;
  if (host.name == need.old_image_on) return -1;
  if (!need.deposed_on.empty()) return host.name == need.deposed_on ? 1 : 0;
  return need.old_image_on.empty() && host.has_old_image(need.spec.id) ? -1 : 0;
}

// Empty if there is none.
std::string obstacle(const HostInfo& host, const Need& need) {
  const uint64_t size = need.any_disk_with.value_or(need.spec.image_bytes);
  if (std::ranges::count(need.shunned, host.name) > 0) return kShunned;
  if (std::ranges::count(racks_to_avoid(need), host.rack) > 0)
    return "its rack has the primary or the other witness";
  if (std::ranges::count(need.avoid, host.name) > 0) return "another copy is there";
  if (host.roles.empty() || (!host.has_role(need.role) && !can_stand_in(host, need) && !need.any_disk_with)) {
    return fmt::format("no {} role", name_of(need.role));
  }
  if (host.record_format < directory::kNotarisedFormat)
    return "it runs ccr 0.4, which cannot read the record";
  if (host.record_format < directory::format_of(need.spec))
    return need.spec.has_address() ? "it runs ccr 0.5, which knows no address"
                                   : "it runs ccr 0.5, and the workload needs 0.6";
  if (need.spec.survives_rack && host.rack.empty()) return "it has no --rack";
  if (std::string why = host.why_not_serve(need.spec); need.role != Role::kWitness && !why.empty())
    return why;
  if (host.draining && !need.any_disk_with) return "draining";
  const bool is_urgent = need.source || need.exposed || need.any_disk_with;
  if (!is_urgent && host.primaries + host.standbys + host.witnesses >= kMaxCopiesPerHost)
    return fmt::format("it has {} copies, the most that a host takes", kMaxCopiesPerHost);
  if (need.role == Role::kWitness) {
    if (has_room(host, room_taken(host, need), host.disk_capacity, size)) return {};
    if (room_taken(host, need) >= host.disk_capacity) return "its disk is full";  // as the host would say
    return fmt::format("less than {} of disk free", format_size(size));
  }
  const uint64_t lacking = need.spec.cpu_features & ~host.cpu_features;
  if ((lacking & channel::kRunsVersion2) != 0) return "it runs ccr 0.3, which is older than the guest";
  if ((lacking & channel::kRunsVersion3) != 0) return "it runs ccr 0.4, which cannot call ccr_on_restore";
  if (lacking != 0)
    return fmt::format("the CPU lacks {}, which the guest may use", channel::name_cpu_features(lacking));
  if (!has_room(host, room_taken(host, need), host.memory_capacity, need.spec.heap_bytes)) {
    return fmt::format("less than {} of memory free", format_size(need.spec.heap_bytes));
  }
  // A full link is shared fairly, so whoever names the host may have a part of it.
  const bool named = preferred_host(need.spec, need.role) == host.name;
  if (need.role == Role::kStandby && !named && share(host.uplink_used, host.uplink_capacity) > kFullLink) {
    return "the link is full";
  }
  return {};
}

// The hosts that the workload's other roles ask for by name, or cannot do without.
std::vector<std::string> hosts_to_spare(const std::vector<HostInfo>& hosts, const Need& need) {
  std::vector<std::string> spared;
  for (const Role role : {Role::kPrimary, Role::kStandby, Role::kWitness}) {
    if (role == need.role || role == eventual_role(need)) continue;
    spared.push_back(preferred_host(need.spec, role));
    const Need other{need.spec, role, need.avoid};
    const auto suits = [&](const HostInfo& host) {
      return host.has_role(role) && obstacle(host, other).empty();
    };
    if (std::ranges::count_if(hosts, suits) == 1) spared.push_back(std::ranges::find_if(hosts, suits)->name);
  }
  return spared;
}

double load(const HostInfo& host, Role role) {
  const uint64_t others = host.primaries + host.standbys + host.witnesses - host.copies(role);
  const double fullness = role == Role::kWitness ? share(host.disk_used, host.disk_capacity)
                                                 : std::max(share(host.memory_used, host.memory_capacity),
                                                            share(host.uplink_used, host.uplink_capacity));
  return static_cast<double>(host.copies(role)) + kWeightOfOtherCopy * static_cast<double>(others) +
         kWeightOfResync * static_cast<double>(host.resyncs) + kWeightOfFullness * fullness;
}

bool must_evict(const HostInfo& host, const Need& need) {
  return host.memory_lent > 0 && need.role != Role::kWitness &&
         !has_room(host, host.memory_used, host.memory_capacity, need.spec.heap_bytes);
}

// A primary there would have to send its second witness's entries over a link.
bool lacks_home_disk(const HostInfo& host, const Need& need) {
  return eventual_role(need) == Role::kPrimary &&
         !obstacle(host, need_of_disk(need.spec, {}, need.spec.image_bytes)).empty();
}

// With another copy's host. A witness or a stopgap log there would be lost together with that one's.
bool shares_a_disk(const HostInfo& host, const std::vector<const HostInfo*>& taken) {
  return std::ranges::any_of(taken, [&](const HostInfo* other) { return host.shares_disk_with(*other); });
}

// When a host dies, many primaries choose at once from the same stale figures, so loads that are close must
// come in either order. New primaries are chosen from fresh figures, and only ties need breaking.
double blurred(double exact, const Need& need, double chance) {
  const bool is_new_workload = need.role == Role::kPrimary && !need.source;
  return exact + chance * (is_new_workload ? 0.1 : 1.5 + exact / 4);
}

std::string describe(const std::map<std::string, std::vector<std::string>>& hosts_by_obstacle) {
  std::vector<std::string> parts;
  for (const auto& [reason, names] : hosts_by_obstacle) {
    const size_t shown = std::min(names.size(), kNamesPerObstacle);
    const std::string more = shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "";
    parts.push_back(fmt::format("{}{}: {}", fmt::join(std::span(names).first(shown), ", "), more, reason));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace

Need need_for(const protocol::Record& record, Role role) {
  Need need{.spec = record.spec, .role = role, .avoid = {record.primary.host}};
  for (const protocol::Member& replica : record.replicas) {
    const bool is_second_witness = &replica != record.replica(replica.role);
    if (role == Role::kWitness || !is_second_witness) need.avoid.push_back(replica.host);
  }
  return need;
}

Need need_of_disk(const protocol::Spec& spec, std::vector<std::string> avoid, uint64_t bytes) {
  return {.spec = spec, .role = Role::kWitness, .avoid = std::move(avoid), .any_disk_with = bytes};
}

std::vector<std::string> racks_to_avoid(const Need& need) {
  const bool is_far_witness = need.role == Role::kWitness && !need.any_disk_with;
  if (need.avoid_racks.empty() && need.spec.survives_rack && is_far_witness && !need.spec.rack.empty())
    return {need.spec.rack};
  return need.avoid_racks;
}

Role eventual_role(const Need& need) { return need.successor ? Role::kPrimary : need.role; }

const std::string& preferred_host(const protocol::Spec& spec, Role role) {
  return role == Role::kPrimary   ? spec.preferred_primary
         : role == Role::kStandby ? spec.preferred_standby
                                  : spec.preferred_witness;
}

Drawbacks drawbacks(const HostInfo& host, const Need& need) {
  const Role role = eventual_role(need);
  return {.starves_primaries = role == Role::kPrimary && host.short_of_cpu,
          .cannot_log = need.role == Role::kStandby && host.cannot_log,
          .unnamed = host.name != preferred_host(need.spec, role),
          .stands_in = !host.has_role(role),
          .in_other_rack = !need.spec.rack.empty() && host.rack != need.spec.rack &&
                           !(need.spec.survives_rack && role == Role::kWitness)};
}

bool is_in_place(const HostInfo& host, const protocol::Spec& spec, Role role) {
  const Drawbacks least{.unnamed = preferred_host(spec, role).empty()};
  return !drawbacks(host, {spec, role}).unnamed || drawbacks(host, {spec, role}) == least;
}

Result<> check_gateways(const std::vector<directory::GatewayInfo>& gateways, const protocol::Spec& spec) {
  for (const directory::GatewayInfo& gateway : gateways) {
    if (!gateway.is_meant_for(spec)) continue;
    if (spec.survives_rack && gateway.record_format < directory::format_of(spec))
      return fail("gateway {} runs ccr 0.5, which knows no --survive rack: upgrade it first", gateway.name);
    const bool serves_it = spec.id != 0 && std::ranges::count(gateway.serving, spec.id) > 0;
    if (serves_it || gateway.serving.size() < kMaxWorkloadsPerGateway) continue;
    return fail(
        "gateway {} serves {} workloads, the most that one takes: give each `--rack` its own gateways",
        gateway.name, kMaxWorkloadsPerGateway);
  }
  return {};
}

Ranking rank_hosts(const std::vector<HostInfo>& hosts, const Need& need, uint64_t seed) {
  const std::vector<std::string> spared = hosts_to_spare(hosts, need);
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<double> chance;
  std::multimap<std::tuple<bool, bool, Drawbacks, int, bool, bool, bool, bool, double>, const HostInfo*>
      by_drawbacks;
  std::map<std::string, std::vector<std::string>> by_obstacle;
  std::vector<const HostInfo*> taken;
  for (const HostInfo& host : hosts) {
    if (std::ranges::count(need.avoid, host.name) > 0) taken.push_back(&host);
  }
  for (const HostInfo& host : hosts) {
    if (!need.wanted.empty() && host.name != need.wanted) continue;
    if (need.wanted.empty() && host.roles.empty()) continue;  // only a notary, and not worth naming
    if (const std::string reason = obstacle(host, need); !reason.empty()) {
      by_obstacle[reason].push_back(host.name);
      continue;
    }
    const bool shares = shares_a_disk(host, taken);
    by_drawbacks.emplace(
        std::tuple(host.draining, shares && need.any_disk_with, drawbacks(host, need),
                   rank_by_past(host, need), must_evict(host, need),
                   std::ranges::count(spared, host.name) > 0, shares, lacks_home_disk(host, need),
                   blurred(load(host, eventual_role(need)), need, chance(random))),
        &host);
  }
  Ranking ranking{.obstacles = describe(by_obstacle), .passes_over = by_obstacle.contains(kShunned)};
  for (const auto& [order, host] : by_drawbacks) ranking.hosts.push_back(*host);
  if (by_drawbacks.empty() && by_obstacle.empty()) {
    ranking.obstacles =
        need.wanted.empty() ? "no host is running" : need.wanted + ": no such host is running";
  }
  return ranking;
}

}  // namespace ccr::control
