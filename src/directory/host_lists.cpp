#include "directory/host_lists.h"

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

constexpr int64_t kLargeFleet = 50;  // hosts and workloads together
constexpr size_t kRacksNearby = 2;   // besides its own, that can each take two notaries and a witness
constexpr size_t kMostRacksNearby = 6;
constexpr Duration kCountAgainAfter = 250ms;       // all of a fleet may be starting
constexpr Duration kChooseRacksAgainAfter = 1min;  // since those between may have been away

bool has_enough_racks(const std::vector<HostInfo>& hosts, const std::string& own_rack) {
  std::map<std::string, size_t> takers;
  for (const HostInfo& host : hosts) {
    if (host.rack != own_rack && !host.draining && host.has_role(protocol::Role::kWitness))
      ++takers[host.rack];
  }
  return std::cmp_greater_equal(
      std::ranges::count_if(takers, [](const auto& one) { return one.second >= 2; }), kRacksNearby);
}

bool is_same_write(const KeyValue& one, const KeyValue& other) {
  return std::tie(one.key, one.revision, one.lease, one.value) ==
         std::tie(other.key, other.revision, other.lease, other.value);
}

}  // namespace

bool is_marked_draining(const Range& marks, const std::string& host) {
  return std::ranges::binary_search(marks.entries, keys::kDraining + host, {}, &KeyValue::key);
}

// One that is null is read whole. One comes back null if it must be.
Result<HostLists::Lists> HostLists::refresh(const std::vector<std::string>& racks, Lists lists) {
  const List blank{.connections = etcd_.connections_opened(), .asked = Clock::now()};
  std::vector<Json> reads;
  for (size_t index = 0; index < racks.size(); ++index) {
    const std::string prefix = racks[index].empty() ? keys::kHosts : keys::rack(racks[index]);
    reads.push_back(txn::get_prefix(prefix, lists[index] ? lists[index]->newest.revision - 1 : 0));
  }
  reads.insert(reads.end(), {txn::get(keys::kRestored), txn::get_prefix(keys::kDraining)});
  const TxnResult result = CCR_TRY(etcd_.read(std::move(reads), Urgency::kRoutine));
  for (size_t index = 0; index < racks.size(); ++index) {
    const std::shared_ptr<const List> old = std::exchange(lists[index], nullptr);
    List list = blank;
    list.revision = result.revision;
    list.restored = result.ranges[racks.size()].revision();
    if (old) list.entries = old->entries;
    bool shares_history = old && old->connections == etcd_.connections_opened();
    for (const KeyValue& entry : result.ranges[index].entries) {
      if (entry.revision > list.newest.revision) list.newest = entry;
      shares_history |= old && is_same_write(entry, old->newest);
      Result<HostInfo> host = decode_value<HostInfo>(entry);
      if (!host) spdlog::warn("{}", host.error().message);
      list.entries[entry.key] = host ? std::optional(std::move(*host)) : std::nullopt;
    }
    const bool follows_old =
        shares_history && old->revision <= list.revision && old->restored == list.restored;
    if (old && (!follows_old || std::ssize(list.entries) != result.ranges[index].count)) continue;
    for (auto& [key, host] : list.entries) {
      if (host) host->draining = is_marked_draining(result.ranges.back(), host->name);
    }
    lists[index] = std::make_shared<const List>(std::move(list));
  }
  return lists;
}

Result<HostLists::Lists> HostLists::current(const std::vector<std::string>& racks, Duration max_age) {
  const Time oldest = Clock::now() - max_age;
  const auto kept = [&] {
    Lists lists;
    const std::lock_guard lock(mutex_);
    for (const std::string& rack : racks) lists.push_back(lists_[rack]);
    return lists;
  };
  const auto is_recent = [&](const auto& list) { return list && list->asked > oldest; };
  if (Lists lists = kept(); std::ranges::all_of(lists, is_recent)) return lists;

  std::unique_lock lock(mutex_);
  std::erase_if(turns_, [](const auto& one) { return one.second.expired(); });
  std::shared_ptr<Turns> turns = turns_[racks].lock();
  if (!turns) turns_[racks] = turns = std::make_shared<Turns>();
  lock.unlock();
  const std::lock_guard turn(turns->mutex);
  // Nobody waits twice for an etcd that does not answer.
  if (turns->asked != Time() && (turns->asked > oldest || !turns->outcome)) return turns->outcome;
  turns->asked = Clock::now();
  turns->outcome = refresh(racks, kept());
  if (turns->outcome && std::ranges::count(*turns->outcome, nullptr) > 0)
    turns->outcome = refresh(racks, Lists(racks.size()));
  lock.lock();
  for (size_t index = 0; turns->outcome && index < racks.size(); ++index) {
    std::shared_ptr<const List>& list = lists_[racks[index]];
    if (!list || list->asked < turns->asked) list = (*turns->outcome)[index];
  }
  if (!turns->outcome) turns_.erase(racks);
  return turns->outcome;
}

Result<std::vector<HostInfo>> HostLists::read(const std::vector<std::string>& racks, Duration max_age) {
  std::vector<HostInfo> hosts;
  for (const auto& list : CCR_TRY(current(racks, max_age))) {
    for (const auto& [key, host] : list->entries) {
      if (host) hosts.push_back(*host);
    }
  }
  if (racks.size() > 1) std::ranges::sort(hosts, {}, &HostInfo::name);
  return hosts;
}

// On the ring of their names.
Result<std::string> HostLists::rack_after(const std::string& rack) {
  const TxnResult result =
      CCR_TRY(etcd_.read({txn::first_only(txn::get_after_prefix(keys::rack(rack), keys::kRacks)),
                          txn::first_only(txn::get_prefix(keys::kRacks))}));
  for (const Range& range : result.ranges) {
    for (const HostInfo& host : decode_readable<HostInfo>(range)) return host.rack;
  }
  return rack;
}

bool HostLists::has_racks_nearby() {
  if (own_rack_.empty()) return false;
  const std::lock_guard lock(count_mutex_);
  if (etcd_.fleet_size() <= kLargeFleet && Clock::now() - counted_ > kCountAgainAfter) {
    std::ignore = etcd_.count_fleet();  // the read will fail too
    counted_ = Clock::now();
  }
  return etcd_.fleet_size() > kLargeFleet || etcd_.fleet_size() == 0;  // a busy etcd has no time for all
}

Result<std::vector<HostInfo>> HostLists::read_nearby(Duration max_age) {
  if (!has_racks_nearby()) return read({""}, max_age);
  std::unique_lock lock(mutex_);
  std::vector<std::string> racks = Clock::now() < nearby_until_ ? nearby_ : std::vector{own_rack_};
  lock.unlock();
  while (true) {
    if (racks.size() > kRacksNearby) {
      Result<std::vector<HostInfo>> hosts = read(racks, max_age);
      if (!hosts || has_enough_racks(*hosts, own_rack_)) return hosts;
    }
    const std::string next = racks.size() < kMostRacksNearby ? CCR_TRY(rack_after(racks.back())) : own_rack_;
    if (std::ranges::count(racks, next) > 0) return read({""}, max_age);
    racks.push_back(next);
    const std::lock_guard relock(mutex_);
    nearby_ = racks;
    nearby_until_ = Clock::now() + kChooseRacksAgainAfter;
  }
}

}  // namespace ccr::directory
