#include "cli/claims.h"

#include "cli/cases.h"
#include "cli/lost.h"
#include "directory/claims.h"

namespace ccr::cli {
namespace {

using protocol::Lookup;
using protocol::Spec;

Result<> check_not_lost(const Spec& wanted, const Spec& lost) {
  if (wanted.id == lost.id || (wanted.name != lost.name && !wanted.claim_shared_with(lost))) return {};
  return fail(
      "hosts still hold a workload {0} on port {1}, whose record etcd has lost: `ccr recover {0}` brings "
      "it back, and `ccr delete {2}` destroys it",
      lost.name, lost.port, id_text(lost));
}

Result<> check_not_owned(const Cluster& cluster, const Spec& wanted, const Spec& other) {
  const std::optional<std::string> claim = wanted.claim_shared_with(other);
  if (!claim || wanted.name == other.name) return {};
  const Lookup now = CCR_TRY(cluster.notaries->lookup(other));
  if (now.state == Lookup::State::kDeleted || (is_last(now) && !wanted.claim_shared_with(now.record.spec)))
    return {};
  return fail("{} belongs to the workload {}", *claim, other.name);
}

}  // namespace

Result<> check_unclaimed(const Cluster& cluster, std::span<const Spec> wanted, AbsentHosts absent,
                         std::span<const Spec> leaving) {
  if (wanted.empty()) return {};
  Result<> are_present = await_all_hosts(cluster, absent);  // a workload that is found says more
  const HeldRecords held = CCR_TRY(find_held_records(cluster));
  for (const Spec& spec : wanted) {
    for (const auto& [lost, is_deleted] : held.lost) {
      if (!is_deleted) CCR_TRY(check_not_lost(spec, lost.spec));
    }
    for (const Spec& other : held.listed) {
      if (std::ranges::count(leaving, other.id, &Spec::id) == 0)
        CCR_TRY(check_not_owned(cluster, spec, other));
    }
  }
  return are_present;
}

Result<> clear_claims(const Cluster& cluster, const Spec& spec) {
  const std::vector<directory::Claim> claims = CCR_TRY(claims_in_the_way(*cluster.directory, spec));
  for (const directory::Claim& claim : claims) {
    if (const Result<Lookup> owner = cluster.notaries->lookup(claim.owner))
      CCR_TRY(drop_if_void(*cluster.directory, claim, *owner));
  }
  return claims.empty() ? Result<>() : cluster.directory->check_unclaimed(spec);
}

void tidy_claims(const Cluster& cluster, const Spec& workload) {
  if (const Result<Lookup> sealed = cluster.notaries->lookup(workload))
    std::ignore = directory::tidy_claims(*cluster.directory, workload, *sealed);
}

}  // namespace ccr::cli
