#include "cli/move_plan.h"

namespace ccr::cli {
namespace {

using directory::HostInfo;
using protocol::Role;

class Planner {
 public:
  Planner(const protocol::Spec& spec, Placement now, Placement wanted, std::vector<HostInfo> hosts)
      : spec_(spec), now_(std::move(now)), wanted_(std::move(wanted)), hosts_(std::move(hosts)) {
    for (HostInfo& host : hosts_) {  // its own copy leaves a host before another comes
      if (host.name == now_.primary || host.name == now_.standby)
        host.memory_used -= std::min(host.memory_used, spec.heap_bytes);
      if (host.name == now_.primary || host.name == now_.witness)
        host.disk_used -= std::min(host.disk_used, spec.image_bytes);
    }
  }

  Result<std::vector<control::Move>> plan() {
    for (const Role role : kRoles) {
      if (is_misplaced(role)) CCR_TRY(choose(role, {}, wanted_[role]));
    }
    if (wanted_.primary.empty() && wanted_.has(now_.primary)) {
      const Result<std::string> standby = choose(Role::kPrimary, wanted_, now_.standby);
      wanted_.primary = standby ? *standby : CCR_TRY(choose(Role::kPrimary, wanted_));
    }
    if (is_misplaced(Role::kPrimary)) {
      if (now_.standby != wanted_.primary) CCR_TRY(move_replica(Role::kStandby, wanted_.primary));
      moves_.push_back({Role::kPrimary, wanted_.primary});
      std::swap(now_.primary, now_.standby);
    }
    for (const Role role : {Role::kStandby, Role::kWitness}) {
      if (is_misplaced(role)) CCR_TRY(move_replica(role, wanted_[role]));
    }
    return moves_;
  }

 private:
  bool is_misplaced(Role role) const { return !wanted_[role].empty() && wanted_[role] != now_[role]; }

  Result<std::string> choose(Role role, const Placement& taken, const std::string& only = "") const {
    const control::Need need{spec_, role, {taken.primary, taken.standby, taken.witness}, only};
    const control::Ranking ranking = control::rank_hosts(hosts_, need, 0);
    if (!ranking.hosts.empty()) return ranking.hosts.front().name;
    return fail("no host can take the {} of {} ({})", name_of(role), spec_.name, ranking.obstacles);
  }

  Result<> move_replica(Role role, const std::string& target) {
    const Role other = role == Role::kStandby ? Role::kWitness : Role::kStandby;
    if (now_[other] == target) {
      const Result<std::string> aside = choose(other, now_, now_.has(wanted_[other]) ? "" : wanted_[other]);
      if (!aside)
        return fail("its {} must first leave {}, but {}", name_of(other), target, aside.error().message);
      moves_.push_back({other, now_[other] = *aside});
    }
    moves_.push_back({role, now_[role] = target});
    return {};
  }

  const protocol::Spec& spec_;
  Placement now_;
  Placement wanted_;
  std::vector<HostInfo> hosts_;
  std::vector<control::Move> moves_;
};

}  // namespace

Placement Placement::of(const protocol::Record& record) {
  const protocol::Member* standby = record.any_standby();
  const protocol::Member* witness = record.replica(Role::kWitness);
  const bool is_far = witness != nullptr && witness->host != record.primary.host;
  return {record.primary.host, standby != nullptr ? standby->host : "", is_far ? witness->host : ""};
}

Placement Placement::of(const protocol::Record& record, const Placement& wanted) {
  Placement placement = of(record);
  if (record.spec.survives_rack && wanted.witness != record.primary.host &&
      std::ranges::count(record.witnesses(), wanted.witness, &protocol::Member::host) > 0)
    placement.witness = wanted.witness;
  return placement;
}

Placement Placement::named_by(const protocol::Spec& spec) {
  return {spec.preferred_primary, spec.preferred_standby, spec.preferred_witness};
}

std::string Placement::* Placement::field(Role role) {
  if (role == Role::kPrimary) return &Placement::primary;
  return role == Role::kStandby ? &Placement::standby : &Placement::witness;
}

bool Placement::satisfies(const Placement& wanted) const {
  return std::ranges::all_of(
      kRoles, [&](Role role) { return wanted[role].empty() || wanted[role] == (*this)[role]; });
}

Result<std::vector<control::Move>> plan_moves(const protocol::Spec& spec, Placement now, Placement wanted,
                                              std::vector<HostInfo> hosts) {
  return Planner(spec, std::move(now), std::move(wanted), std::move(hosts)).plan();
}

}  // namespace ccr::cli
