// The directory's hosts and gateways.
#include <algorithm>

#include "directory/directory.h"
#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

Result<std::vector<HostInfo>> Directory::hosts(const std::string& rack) {
  const std::string prefix = rack.empty() ? keys::kHosts : keys::rack(rack);
  const TxnResult result =
      CCR_TRY(etcd_->read({txn::get_prefix(prefix), txn::get_prefix(keys::kDraining)}, Urgency::kRoutine));
  std::vector<HostInfo> hosts = decode_readable<HostInfo>(result.ranges[0]);
  for (HostInfo& host : hosts) {
    host.draining =
        std::ranges::binary_search(result.ranges[1].entries, keys::kDraining + host.name, {}, &KeyValue::key);
  }
  return hosts;
}

Result<std::vector<HostInfo>> Directory::hosts_of(const protocol::Record& record) {
  std::vector<Json> reads{txn::get(keys::kHosts + record.primary.host)};
  for (const protocol::Member& replica : record.replicas)
    reads.push_back(txn::get(keys::kHosts + replica.host));
  const TxnResult result = CCR_TRY(etcd_->read(std::move(reads), Urgency::kRoutine));
  std::vector<HostInfo> hosts;
  for (const Range& range : result.ranges) {
    std::ranges::move(decode_readable<HostInfo>(range), std::back_inserter(hosts));
  }
  return hosts;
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

Result<> Directory::set_draining(const std::string& host, bool draining) {
  const std::string key = keys::kDraining + host;
  CCR_TRY(etcd_->commit({.then = {draining ? txn::put(key, encode_value(true)) : txn::erase(key)}}));
  return {};
}

Result<bool> Directory::is_draining(const std::string& host) {
  const TxnResult result = CCR_TRY(etcd_->read({txn::get(keys::kDraining + host)}));
  return result.ranges[0].first() != nullptr;
}

}  // namespace ccr::directory
