#include "control/moves.h"

#include <algorithm>

namespace ccr::control {
namespace {

using directory::HostInfo;
using protocol::Record;
using protocol::Role;

constexpr uint64_t kBusyResyncs = 2;  // a move is never urgent, so it leaves room for repairs

const HostInfo* holder(const Record& record, Role role, const std::vector<HostInfo>& hosts) {
  const protocol::Member* member = role == Role::kPrimary ? &record.primary : record.replica(role);
  for (const protocol::Member& one : record.replicas) {  // either may be the far one (W7)
    if (record.spec.survives_rack && one.role == role && one.host == preferred_host(record.spec, role))
      member = &one;
  }
  if (member == nullptr) return nullptr;
  const auto found = std::ranges::find(hosts, member->host, &HostInfo::name);
  return found == hosts.end() ? nullptr : &*found;
}

Need need_in_reach(const Record& record, Role role, const std::set<std::string>& out_of_reach) {
  Need need = need_for(record, role);
  if (role == Role::kStandby) need.avoid.insert(need.avoid.end(), out_of_reach.begin(), out_of_reach.end());
  return need;
}

// The best hosts that have the role, if they beat `current`.
std::vector<HostInfo> better_hosts(const HostInfo& current, const Need& need,
                                   const std::vector<HostInfo>& hosts, uint64_t seed) {
  std::vector<HostInfo> better = rank_hosts(hosts, need, seed).hosts;
  if (better.empty()) return {};
  const Drawbacks least = drawbacks(better[0], need);
  if (least.stands_in || least >= drawbacks(current, need)) return {};
  std::erase_if(better, [&](const HostInfo& host) { return drawbacks(host, need) != least; });
  return better;
}

std::optional<Move> move_to_any(const std::vector<HostInfo>& targets, Role role) {
  const auto free =
      std::ranges::find_if(targets, [](const HostInfo& host) { return host.resyncs < kBusyResyncs; });
  return free == targets.end() ? std::nullopt : std::optional(Move{role, free->name});
}

// The primary leaves by way of its standby, and its host then takes the standby back with a resync.
std::optional<Move> move_primary(const Record& record, const HostInfo& primary, const HostInfo& standby,
                                 const std::vector<HostInfo>& hosts,
                                 const std::set<std::string>& out_of_reach, uint64_t seed) {
  Need need = need_in_reach(record, Role::kStandby, out_of_reach);
  need.successor = true;
  const std::vector<HostInfo> better = better_hosts(standby, need, hosts, seed);
  if (!better.empty()) return move_to_any(better, Role::kStandby);
  if (!standby.has_role(Role::kPrimary) || standby.draining || standby.short_of_cpu ||
      primary.resyncs >= kBusyResyncs)
    return std::nullopt;
  return Move{Role::kPrimary, standby.name};
}

// One whose host has the role, but is not the one named, or is in another rack. Whether that host starves it
// is not judged here.
std::optional<Move> return_primary(const Record& record, HostInfo primary, const HostInfo& standby,
                                   const std::vector<HostInfo>& hosts,
                                   const std::set<std::string>& out_of_reach, uint64_t seed) {
  primary.short_of_cpu = false;
  if (is_in_place(primary, record.spec, Role::kPrimary)) return std::nullopt;
  Need need = need_in_reach(record, Role::kStandby, out_of_reach);
  need.successor = true;
  const bool standby_is_better = !standby.draining && standby.has_role(Role::kPrimary) &&
                                 drawbacks(standby, need) < drawbacks(primary, need);
  if (standby_is_better) return move_primary(record, primary, standby, hosts, out_of_reach, seed);
  return move_to_any(better_hosts(primary, need, hosts, seed), Role::kStandby);
}

}  // namespace

bool is_out_of_place(const Record& record, const std::vector<HostInfo>& hosts) {
  const HostInfo* primary = holder(record, Role::kPrimary, hosts);
  if (primary == nullptr || !primary->has_role(Role::kPrimary) ||
      !is_in_place(*primary, record.spec, Role::kPrimary))
    return true;
  return std::ranges::any_of(record.replicas, [&](const protocol::Member& replica) {
    const HostInfo* host = holder(record, replica.role, hosts);
    return host == nullptr || !is_in_place(*host, record.spec, replica.role);
  });
}

std::optional<Move> next_move(const Record& record, const std::vector<HostInfo>& hosts,
                              const std::set<std::string>& out_of_reach, uint64_t seed) {
  const HostInfo* primary = holder(record, Role::kPrimary, hosts);
  const HostInfo* standby = holder(record, Role::kStandby, hosts);
  const HostInfo* witness = holder(record, Role::kWitness, hosts);
  if (primary == nullptr || standby == nullptr || witness == nullptr) return std::nullopt;
  if (!primary->has_role(Role::kPrimary))
    return move_primary(record, *primary, *standby, hosts, out_of_reach, seed);
  if (auto move = return_primary(record, *primary, *standby, hosts, out_of_reach, seed)) return move;
  for (const auto& [role, host] : {std::pair(Role::kStandby, standby), std::pair(Role::kWitness, witness)}) {
    if (is_in_place(*host, record.spec, role)) continue;
    Need need = need_in_reach(record, role, out_of_reach);
    if (record.spec.survives_rack && role == Role::kWitness) need.avoid_racks = {primary->rack};
    if (auto move = move_to_any(better_hosts(*host, need, hosts, seed), role)) return move;
  }
  return std::nullopt;
}

std::optional<Move> make_way_for_standby(const Record& record, const std::vector<HostInfo>& hosts,
                                         uint64_t seed) {
  const HostInfo* witness = holder(record, Role::kWitness, hosts);
  if (witness == nullptr || !rank_hosts(hosts, need_for(record, Role::kStandby), seed).hosts.empty())
    return std::nullopt;
  if (rank_hosts({*witness}, {record.spec, Role::kStandby, {record.primary.host}}, seed).hosts.empty())
    return std::nullopt;
  return move_to_any(rank_hosts(hosts, need_for(record, Role::kWitness), seed).hosts, Role::kWitness);
}

std::optional<Move> make_way_for_witness(const Record& record, const std::vector<HostInfo>& hosts,
                                         uint64_t seed) {
  std::vector<HostInfo> sure = hosts;
  for (HostInfo& host : sure)
    host.overcommit = false;  // the primary has tried those that only might have room
  if (!rank_hosts(sure, need_for(record, Role::kWitness), seed).hosts.empty()) return std::nullopt;
  return move_to_any(rank_hosts(hosts, need_for(record, Role::kStandby), seed).hosts, Role::kStandby);
}

}  // namespace ccr::control
