#include "cli/older_cpu.h"

#include "cli/mover.h"
#include "cli/terminal.h"

namespace ccr::cli {

Result<> move_to_older_cpu(const Cluster& cluster, const protocol::Record& record, const Blueprint& wanted,
                           bool is_rehearsal) {
  using directory::HostInfo;
  using protocol::Role;
  const protocol::Member* standby = record.replica(Role::kStandby);
  if (wanted.program.empty() || standby == nullptr || record.dispute.open || !record.halted.empty())
    return {};
  const std::vector<HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  const auto can_follow = [&](const HostInfo& host, const std::string& primary) {
    const auto first = std::ranges::find(hosts, primary, &HostInfo::name);
    return host.name != primary && (host.has_role(Role::kStandby) || host.has_role(Role::kPrimary)) &&
           (first == hosts.end() || (first->cpu_features & wanted.usable_features & ~host.cpu_features) == 0);
  };
  const auto has_standby_beside = [&](const std::string& primary) {
    return std::ranges::any_of(hosts, [&](const HostInfo& host) { return can_follow(host, primary); });
  };
  if (has_standby_beside(record.primary.host) || !has_standby_beside(standby->host)) return {};
  const std::string move = fmt::format("{} to {}, since no other host has a CPU as new as that of {}",
                                       record.spec.name, standby->host, record.primary.host);
  if (is_rehearsal)
    return fail("an upgrade would first move {}; to rehearse it, run `ccr switchover` first", move);
  note("first moving " + move);
  return move_copies(cluster, record.spec, {.primary = standby->host});
}

}  // namespace ccr::cli
