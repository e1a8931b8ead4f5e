#include "cli/named_hosts.h"

#include "cli/await.h"
#include "cli/chooser.h"
#include "cli/terminal.h"
#include "control/ranking.h"

namespace ccr::cli {
namespace {

using protocol::Role;

constexpr Duration kRequestInterval = 1s;
constexpr int kMaxRequests = 10;  // while that host fills no other copy

std::optional<Role> misplaced_role(const WorkloadStatus& status) {
  for (const auto& [role, actual] :
       {std::pair(Role::kStandby, status.report.standby), std::pair(Role::kWitness, status.report.witness)}) {
    const std::string& named = control::preferred_host(status.record.spec, role);
    if (!named.empty() && named != actual) return role;
  }
  return std::nullopt;
}

}  // namespace

Result<WorkloadStatus> await_named_hosts(const Cluster& cluster, const WorkloadStatus& status) {
  if (!misplaced_role(status)) return status;
  const protocol::Spec& spec = status.record.spec;
  Time next_request{};
  int requests = 0;
  return await(cluster, spec, "on the hosts that it names", [&](const WorkloadStatus& now) -> Result<bool> {
    const std::optional<Role> role = misplaced_role(now);
    if (!now.is_protected_but_for_epochs() || !role) return now.is_protected_but_for_epochs();
    if (now.report.resync || Clock::now() < next_request) return false;
    const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
    const directory::HostInfo named = CCR_TRY(hosts_with_room(hosts, spec, *role, {})).front();
    if (named.resyncs == 0 && ++requests > kMaxRequests)
      return fail("{} did not take a copy of {}; `ccr events {}` says why", named.name, spec.name, spec.name);
    const Result<> asked = cluster.host(now.record.primary.address).replace(spec.id, *role, named.name);
    if (!asked && asked.error().kind == Error::Kind::kSharesADisk) {
      note(fmt::format("warning: its {} is elsewhere, since {}", name_of(*role), asked.error().message));
      return true;
    }
    next_request = Clock::now() + kRequestInterval;
    return false;
  });
}

}  // namespace ccr::cli
