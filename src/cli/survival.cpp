#include "cli/survival.h"

#include <numeric>

namespace ccr::cli {
namespace {

using directory::HostInfo;
using protocol::Record;
using protocol::Role;

const HostInfo* find_host(const std::vector<HostInfo>& hosts, const std::string& name) {
  const auto found = std::ranges::lower_bound(hosts, name, {}, &HostInfo::name);
  return found != hosts.end() && found->name == name ? &*found : nullptr;
}

// A lone witness that is lost leaves the primary to fill another.
bool outlives(const Record& record, const std::vector<HostInfo>& hosts, const auto& is_lost) {
  const auto is_left = [&](const std::string& name) {
    const HostInfo* host = find_host(hosts, name);
    return host != nullptr && !is_lost(*host);
  };
  protocol::Tally notaries(record.notaries);
  for (const protocol::Notary& notary : record.notaries) {
    const HostInfo* host = find_host(hosts, notary.host);
    if (is_left(notary.host) && !host->notary_problem) notaries.add(host->disk, host->boot);
  }
  return notaries.is_quorum() && (is_left(record.primary.host) ||
                                  std::ranges::any_of(record.replicas, is_left, &protocol::Member::host));
}

// A host as the count of deaths sees it.
struct Place {
  uint64_t free = 0;
  std::vector<uint64_t> copies{};  // their sizes
  bool may_die = true;

  uint64_t load() const { return std::accumulate(copies.begin(), copies.end(), uint64_t{0}); }
};

Place place_on(const HostInfo& host, const std::string& rack) {
  const uint64_t used =
      host.memory_used - (host.rack == rack ? std::min(host.memory_lent, host.memory_used) : 0);
  const uint64_t free = host.memory_capacity - std::min(host.memory_capacity, used);
  return {.free = host.overcommit && free > 0 ? UINT64_MAX : free, .may_die = host.rack == rack};
}

// The largest copy goes to the smallest room that takes it.
bool rehouse(std::vector<uint64_t> copies, std::vector<Place>& places) {
  std::ranges::sort(copies, std::greater());
  for (const uint64_t size : copies) {
    const auto best = std::ranges::min_element(
        places, {}, [&](const Place& place) { return std::pair(place.free < size, place.free); });
    if (best == places.end() || best->free < size) return false;
    best->free -= size;
    best->copies.push_back(size);
    best->may_die = true;
  }
  return true;
}

size_t count_deaths(std::vector<Place> places, std::vector<uint64_t> homeless, size_t least_left) {
  if (!rehouse(std::move(homeless), places)) return 0;
  for (size_t deaths = 0;; ++deaths) {
    const auto dying = std::ranges::max_element(
        places, {}, [](const Place& place) { return std::pair(place.may_die, place.load()); });
    if (places.size() <= least_left || !dying->may_die) return deaths;
    std::vector<uint64_t> copies = std::move(dying->copies);
    places.erase(dying);
    if (!rehouse(std::move(copies), places)) return deaths;
  }
}

// Copies that are elsewhere, or missing, have first call on the room.
size_t count_deaths(const std::string& rack, Role role, const std::vector<const Record*>& records,
                    const std::vector<HostInfo>& hosts) {
  std::vector<Place> places;
  std::map<std::string_view, size_t> by_host;
  for (const HostInfo& host : hosts) {
    if (host.draining || !host.has_role(role) || (role == Role::kPrimary && host.rack != rack)) continue;
    by_host[host.name] = places.size();
    places.push_back(place_on(host, rack));
  }
  std::vector<uint64_t> homeless;
  for (const Record* record : records) {
    const protocol::Member* copy = role == Role::kPrimary ? &record->primary : record->any_standby();
    const auto place = copy == nullptr ? by_host.end() : by_host.find(copy->host);
    if (place != by_host.end()) places[place->second].may_die = true;
    (place != by_host.end() ? places[place->second].copies : homeless).push_back(record->spec.heap_bytes);
  }
  return count_deaths(std::move(places), std::move(homeless),
                      role == Role::kPrimary ? 2 : 1);  // and a witness's
}

}  // namespace

Survival survival_of(const WorkloadStatus& status, const std::vector<HostInfo>& hosts) {
  const Record& record = status.record;
  if (!status.is_releasing()) return Survival::kNothing;
  std::set<std::string> names{record.primary.host};
  for (const protocol::Member& replica : record.replicas) names.insert(replica.host);
  for (const protocol::Notary& notary : record.notaries) names.insert(notary.host);
  Survival survival = Survival::kRack;
  for (const std::string& name : names) {
    if (!outlives(record, hosts, [&](const HostInfo& other) { return other.name == name; }))
      return Survival::kNothing;
    const HostInfo* host = find_host(hosts, name);
    if (host == nullptr) continue;
    const auto is_in_rack = [&](const HostInfo& other) {
      return other.rack == host->rack || other.rack.empty();
    };
    if (!outlives(record, hosts, is_in_rack)) survival = Survival::kHost;
  }
  return survival;
}

std::vector<RackStatus> sum_up_racks(const std::vector<WorkloadStatus>& workloads,
                                     const std::vector<HostInfo>& hosts) {
  std::map<std::string, RackStatus> by_name;
  std::map<std::string, std::vector<const Record*>> records;
  for (const HostInfo& host : hosts) ++by_name[host.rack].hosts;
  for (const WorkloadStatus& status : workloads) {
    RackStatus& rack = by_name[status.record.spec.rack];
    ++rack.workloads;
    ++rack.states[std::string(status.state_name())];
    rack.surviving_rack += status.survives == Survival::kRack ? 1 : 0;
    records[status.record.spec.rack].push_back(&status.record);
  }
  if (by_name.size() == by_name.count("")) return {};
  std::vector<RackStatus> racks;
  for (auto& [name, rack] : by_name) {
    rack.name = name;
    rack.primary_deaths = count_deaths(name, Role::kPrimary, records[name], hosts);
    rack.standby_deaths = count_deaths(name, Role::kStandby, records[name], hosts);
    for (const char* state : {"down", "unknown", "holding", "unprotected", "protected"}) rack.states[state];
    racks.push_back(std::move(rack));
  }
  std::ranges::sort(racks, {}, [](const RackStatus& rack) {
    const auto count = [&](const char* state) { return static_cast<int64_t>(rack.states.at(state)); };
    return std::tuple(-count("down") - count("holding"), -count("unknown") - count("unprotected"),
                      std::string_view(rack.name));
  });
  return racks;
}

}  // namespace ccr::cli
