#include "cli/balance.h"

#include <map>

namespace ccr::cli {
namespace {

using directory::HostInfo;
using protocol::Role;

constexpr int64_t kOutOfPlace = 1'000'000;  // as a load, so that any fit host is better

bool belongs_on(const HostInfo& host, const protocol::Spec& spec, Role role) {
  if (host.draining || !host.has_role(role)) return false;
  if (const std::string& named = control::preferred_host(spec, role); !named.empty())
    return host.name == named;
  const bool keeps_out = spec.survives_rack && role == Role::kWitness;
  return (spec.rack.empty() || (host.rack == spec.rack) != keeps_out) &&
         !Placement::named_by(spec).has(host.name);
}

// It evens out one role after another. A copy may push aside one of a later role, and never one of an
// earlier.
class Balancer {
 public:
  Balancer(std::vector<Placed>& workloads, std::vector<HostInfo> hosts)
      : workloads_(workloads), hosts_(std::move(hosts)) {
    for (const Placed& workload : workloads_) count(workload.hosts, 1);
  }

  // Each move lowers the sum of the loads' squares, so this ends.
  void even_out(Role role) {
    while (move_one(role)) continue;
  }

 private:
  void count(const Placement& placement, int64_t change) {
    for (const Role role : kRoles) loads_[role][placement[role]] += change;
    loads_[Role::kWitness][placement.primary] += change;
  }

  int64_t burden(const Placed& workload, Role role) {
    const auto host = std::ranges::find(hosts_, workload.hosts[role], &HostInfo::name);
    if (!workload.may_move || host == hosts_.end()) return 0;
    return loads_[role][host->name] + (belongs_on(*host, workload.spec, role) ? 0 : kOutOfPlace);
  }

  std::vector<HostInfo*> emptiest_first(Role role) {
    std::vector<HostInfo*> order;
    order.reserve(hosts_.size());
    for (HostInfo& host : hosts_) order.push_back(&host);
    std::ranges::sort(order, {},
                      [&](const HostInfo* host) { return std::pair(loads_[role][host->name], host); });
    return order;
  }

  static bool takes(const HostInfo& host, const Placed& workload, Role role) {
    if (!belongs_on(host, workload.spec, role) || (role == Role::kPrimary && host.short_of_cpu)) return false;
    const bool has_its_image = host.name == workload.hosts.primary || host.name == workload.hosts.standby;
    if (role != Role::kWitness && has_its_image) return true;
    return !control::rank_hosts({host}, {workload.spec, role, {}, host.name}, 0).hosts.empty();
  }

  // Nothing if the copy that is on that host cannot make way.
  std::optional<Placement> with_move(const Placed& workload, Role role, const std::string& target) {
    Placement next = workload.hosts;
    next[role] = target;
    for (const Role other : kRoles) {
      if (workload.hosts[other] != target) continue;
      if (other <= role) return std::nullopt;
      const std::vector<HostInfo*> hosts = emptiest_first(other);
      const auto aside = std::ranges::find_if(hosts, [&](const HostInfo* host) {
        return !next.has(host->name) && takes(*host, workload, other);
      });
      if (aside == hosts.end()) return std::nullopt;
      next[other] = (*aside)->name;
    }
    return next;
  }

  // From the fullest host to the emptiest that will do.
  bool move_one(Role role) {
    std::multimap<int64_t, Placed*, std::greater<>> by_burden;
    for (Placed& workload : workloads_) by_burden.emplace(burden(workload, role), &workload);
    const std::vector<HostInfo*> targets = emptiest_first(role);
    for (const auto& [load, workload] : by_burden) {
      for (const HostInfo* target : targets) {
        if (loads_[role][target->name] + 1 >= load) break;
        if (!takes(*target, *workload, role)) continue;
        if (const std::optional<Placement> next = with_move(*workload, role, target->name)) {
          move(*workload, *next);
          return true;
        }
      }
    }
    return false;
  }

  // The room that it leaves does not count, since the moves come in any order.
  void move(Placed& workload, const Placement& next) {
    const auto in_memory = [](const Placement& one, const HostInfo& host) {
      return one.primary == host.name || one.standby == host.name;
    };
    for (HostInfo& host : hosts_) {
      if (host.overcommit) continue;
      if (in_memory(next, host) && !in_memory(workload.hosts, host))
        host.memory_used += workload.spec.heap_bytes;
      if (next.witness == host.name && workload.hosts.witness != host.name)
        host.disk_used += workload.spec.image_bytes;
    }
    count(workload.hosts, -1);
    count(workload.hosts = next, 1);
  }

  std::vector<Placed>& workloads_;
  std::vector<HostInfo> hosts_;
  std::map<Role, std::map<std::string, int64_t>> loads_;  // by host; home witnesses count too
};

}  // namespace

std::vector<Placement> balance(std::vector<Placed> workloads, std::vector<HostInfo> hosts) {
  Balancer balancer(workloads, std::move(hosts));
  for (const Role role : kRoles) balancer.even_out(role);
  std::vector<Placement> placements(workloads.size());
  std::ranges::transform(workloads, placements.begin(), &Placed::hosts);
  return placements;
}

}  // namespace ccr::cli
