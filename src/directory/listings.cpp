// The directory's hosts and gateways.
#include <algorithm>
#include <ranges>

#include "directory/directory.h"
#include "directory/etcd.h"
#include "directory/host_lists.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

constexpr Duration kRecent = 300ms;
constexpr Duration kTurns = 1500ms;         // stretched, less itself: 23 s for 400 workloads on 420 hosts
constexpr size_t kMostNamesInOneRead = 60;  // etcd allows 128 steps

}  // namespace

Result<std::vector<HostInfo>> Directory::hosts(const std::string& rack, Duration max_age) {
  return host_lists_->read({rack}, max_age);
}

Result<std::vector<HostInfo>> Directory::recent_hosts() {
  return hosts("", etcd_->stretch(kRecent) - kRecent);
}

Result<std::vector<HostInfo>> Directory::hosts_nearby(Duration max_age) {
  return host_lists_->read_nearby(max_age);
}

Result<std::vector<HostInfo>> Directory::hosts_around(const protocol::Record& record, Duration max_age) {
  std::vector<HostInfo> hosts = CCR_TRY(hosts_nearby(max_age));
  if (!has_racks_nearby()) return hosts;
  const protocol::Spec& spec = record.spec;
  if (std::ranges::count(hosts, spec.rack, &HostInfo::rack) == 0 && !spec.rack.empty())
    std::ranges::move(CCR_TRY(this->hosts(spec.rack, max_age)), std::back_inserter(hosts));
  std::set<std::string> names{spec.preferred_primary, spec.preferred_standby, spec.preferred_witness};
  for (const protocol::Member& member : record.members()) names.insert(member.host);
  names.erase("");
  for (const HostInfo& host : hosts) names.erase(host.name);
  std::ranges::move(CCR_TRY(hosts_named({names.begin(), names.end()})), std::back_inserter(hosts));
  std::ranges::sort(hosts, {}, &HostInfo::name);
  return hosts;
}

bool Directory::has_turn_to_read_all() const {
  const Duration turns = etcd_->stretch(kTurns) - kTurns;
  return Clock::now() - opened_ >= Duration(place_in_line_ % 1000 * turns.count() / 1000);
}

bool Directory::may_be_in_mass_start() const {
  return Clock::now() - opened_ < 2 * (etcd_->stretch(kTurns) - kTurns);
}

bool Directory::has_racks_nearby() { return host_lists_->has_racks_nearby(); }

void Directory::set_own_rack(const std::string& rack) { host_lists_->set_own_rack(rack); }

Result<std::vector<HostInfo>> Directory::hosts_named(const std::vector<std::string>& names) {
  std::vector<HostInfo> hosts;
  for (size_t first = 0; first < names.size(); first += kMostNamesInOneRead) {
    std::vector<Json> reads(1, txn::get_prefix(keys::kDraining));
    for (const std::string& name : names | std::views::drop(first) | std::views::take(kMostNamesInOneRead))
      reads.push_back(txn::get(keys::kHosts + name));
    const TxnResult result = CCR_TRY(etcd_->read(std::move(reads), Urgency::kRoutine));
    for (const Range& range : std::span(result.ranges).subspan(1)) {
      for (HostInfo& host : decode_readable<HostInfo>(range)) {
        host.draining = is_marked_draining(result.ranges[0], host.name);
        hosts.push_back(std::move(host));
      }
    }
  }
  return hosts;
}

Result<std::vector<HostInfo>> Directory::hosts_of(const protocol::Record& record) {
  std::vector<std::string> names{record.primary.host};
  for (const protocol::Member& replica : record.replicas) names.push_back(replica.host);
  return hosts_named(names);
}

Result<std::vector<std::string>> Directory::host_names() {
  const TxnResult result = CCR_TRY(etcd_->read({txn::keys_only(txn::get_prefix(keys::kHosts))}));
  std::vector<std::string> names;
  for (const KeyValue& entry : result.ranges[0].entries)
    names.push_back(entry.key.substr(keys::kHosts.size()));
  return names;
}

Result<std::vector<GatewayInfo>> Directory::gateways() {
  const TxnResult result = CCR_TRY(etcd_->read({txn::get_prefix(keys::kGateways)}));
  return decode_readable<GatewayInfo>(result.ranges[0]);
}

Result<std::vector<GatewayInfo>> Directory::gateways_named(const std::string& name) {
  const TxnResult result =
      CCR_TRY(etcd_->read({txn::get(keys::kGateways + name), txn::get_prefix(keys::namesakes(name))}));
  std::vector<GatewayInfo> gateways;
  for (const Range& range : result.ranges) {
    for (const KeyValue& entry : range.entries) gateways.push_back(CCR_TRY(decode_value<GatewayInfo>(entry)));
  }
  return gateways;
}

std::vector<Json> drain_writes(const std::string& mark, bool is_draining) {
  const std::string key = keys::kDraining + mark;
  return {is_draining ? txn::put(key, encode_value(true)) : txn::erase(key),
          txn::put(keys::kDrainSet + mark, encode_value(nullptr))};
}

Result<> Directory::set_draining(const std::string& host, bool draining) {
  CCR_TRY(etcd_->commit({.then = drain_writes(host, draining)}));
  return {};
}

Result<bool> Directory::is_draining(const std::string& host) {
  const TxnResult result = CCR_TRY(etcd_->read({txn::get(keys::kDraining + host)}));
  return result.ranges[0].first() != nullptr;
}

}  // namespace ccr::directory
