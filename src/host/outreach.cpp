#include "host/outreach.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "control/ranking.h"

namespace ccr::host {
namespace {

using protocol::Role;

// A dead gateway is unlisted by then. It doubles with each try, since each costs a resync.
constexpr Duration kLeastWait = 8s;
constexpr size_t kMaxDoublings = 7;
constexpr Duration kLookInterval = 2s;

}  // namespace

void Outreach::step(Time now) {
  if (now < next_look_) return;
  next_look_ = now + kLookInterval;
  const control::HostReport survey = requests_.survey();
  std::map<protocol::WorkloadId, Search> before = std::exchange(searches_, {});
  std::vector<const protocol::Record*> due;
  bool is_resyncing = false;
  for (const control::CopyReport& copy : survey.copies) {
    if (!copy.primary || copy.primary->gateways > 0) continue;
    const protocol::WorkloadId id = copy.record.spec.id;
    searches_.insert(before.extract(id));
    const Search& search = searches_.try_emplace(id, now + kLeastWait).first->second;
    is_resyncing |= copy.primary->resync.has_value();
    if (now >= search.next_move && copy.primary->in_sync) due.push_back(&copy.record);
  }
  if (due.empty() || is_resyncing) return;
  const auto gateways = services_.directory.gateways();
  if (!gateways) return;
  for (const protocol::Record* record : due) {
    Search& search = searches_.at(record->spec.id);
    const auto serves = [&](const directory::GatewayInfo& gateway) {
      return !gateway.draining && std::ranges::count(gateway.serving, record->spec.id) > 0;
    };
    // One that has just started gets time to connect.
    const bool is_served = std::ranges::any_of(*gateways, serves);
    if (!std::exchange(search.was_served, is_served) || !is_served) continue;
    if (move(*record, search, now) != false) return;
  }
}

Result<bool> Outreach::move(const protocol::Record& record, Search& search, Time now) {
  control::Need need{record.spec, Role::kStandby, search.tried};
  for (const protocol::Member& member : record.members()) need.avoid.push_back(member.host);
  const control::Ranking ranking =
      control::rank_hosts(CCR_TRY(services_.directory.hosts()), need, random_id());
  search.next_move = now + kLeastWait * (1 << std::min(search.moves, kMaxDoublings));
  if (ranking.hosts.empty()) return false;
  const std::string& target = ranking.hosts.front().name;
  CCR_TRY(requests_.replace(record.spec.id, Role::kStandby, target));
  ++search.moves;
  search.tried = std::move(need.avoid);
  search.tried.push_back(target);
  const std::string event = fmt::format("no gateway reaches any copy: trying the standby on {}", target);
  spdlog::info("{}: {}", record.spec.name, event);
  std::ignore = services_.directory.add_event({record.spec.name, services_.options.name, event});
  return true;
}

}  // namespace ccr::host
