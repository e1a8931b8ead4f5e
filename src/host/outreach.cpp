#include "host/outreach.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "control/ranking.h"
#include "protocol/replication/status.h"

namespace ccr::host {
namespace {

using protocol::Role;

// A dead gateway is unlisted by then. It doubles with each try, since each costs a resync.
constexpr Duration kLeastWait = 8s;
constexpr size_t kMaxDoublings = 7;
constexpr Duration kLookInterval = 2s;
constexpr Duration kRememberFor = 1min;  // a new standby counts as reached until a gateway has tried it

}  // namespace

void Outreach::step(Time now) {
  if (now < next_look_) return;
  next_look_ = now + kLookInterval;
  const auto primaries = requests_.primaries();
  std::map<protocol::WorkloadId, Search> before = std::exchange(searches_, {});
  std::vector<const protocol::Record*> due;
  bool is_resyncing = false;
  for (const auto& report : primaries) {
    const control::CopyReport& copy = *report;
    const protocol::WorkloadId id = copy.record.spec.id;
    if (const auto missed = missed_.find(id); missed != missed_.end()) missed->second.last_led = now;
    const bool has_gateways = copy.primary->gateways > 0;
    const bool misses_standby = copy.primary->reason.starts_with(protocol::kMissedStandbyReason);
    if (auto old = before.extract(id);
        old && old.mapped().has_gateways == has_gateways && now - old.mapped().last_needed < kRememberFor)
      searches_.insert(std::move(old));
    if (has_gateways && !misses_standby) {
      if (const auto resting = searches_.find(id); resting != searches_.end())
        resting->second.next_move = std::max(resting->second.next_move, now + kLeastWait);
      continue;
    }
    Search& search = searches_.try_emplace(id, now + kLeastWait, has_gateways).first->second;
    search.last_needed = now;
    is_resyncing |= copy.primary->resync.has_value();
    if (now >= search.next_move && (copy.primary->in_sync || has_gateways)) due.push_back(&copy.record);
  }
  std::erase_if(missed_, [&](const auto& one) { return now - one.second.last_led >= kRememberFor; });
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

std::set<std::string> Outreach::out_of_reach(protocol::WorkloadId id) const {
  const auto missed = missed_.find(id);
  return missed == missed_.end() ? std::set<std::string>() : missed->second.hosts;
}

Result<bool> Outreach::move(const protocol::Record& record, Search& search, Time now) {
  control::Need need = control::need_for(record, Role::kStandby);
  need.avoid = search.tried;
  for (const protocol::Member& member : record.members()) need.avoid.push_back(member.host);
  const control::Ranking ranking =
      control::rank_hosts(CCR_TRY(services_.directory.hosts_around(record, {})), need, random_id());
  search.next_move = now + kLeastWait * (1 << std::min(search.moves, kMaxDoublings));
  if (ranking.hosts.empty()) {
    // One of those that were tried may have been mended since.
    return std::exchange(search.tried, {}).empty() ? false : move(record, search, now);
  }
  const std::string& target = ranking.hosts.front().name;
  CCR_TRY(requests_.replace(record.spec.id, Role::kStandby, target, 0));
  if (const protocol::Member* left = record.replica(Role::kStandby); left != nullptr && search.has_gateways) {
    Missed& missed = missed_[record.spec.id];
    missed.hosts.insert(left->host);
    missed.last_led = now;
  }
  ++search.moves;
  search.tried = std::move(need.avoid);
  search.tried.push_back(target);
  const std::string event = fmt::format(
      "{}: trying the standby on {}",
      search.has_gateways ? "a gateway cannot reach the standby" : "no gateway reaches any copy", target);
  spdlog::info("{}: {}", record.spec.name, event);
  std::ignore = services_.directory.add_event({record.spec.name, services_.options.name, event});
  return true;
}

}  // namespace ccr::host
