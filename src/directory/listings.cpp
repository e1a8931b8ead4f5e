// The directory's hosts, gateways and events.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "directory/directory.h"
#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

constexpr std::chrono::days kEventLife{8};          // from the first event of a day
constexpr int64_t kEventLeases = 0x636372LL << 32;  // each day's events share the lease this plus that day
constexpr size_t kMaxEventText = 1000;
constexpr size_t kEventPage = 5000;

// One entry from a newer ccr must not hide the others.
template <typename T>
std::vector<T> decode_readable(const Range& range) {
  std::vector<T> values;
  for (const KeyValue& entry : range.entries) {
    Result<T> value = decode_value<T>(entry);
    if (value) {
      values.push_back(std::move(*value));
    } else {
      spdlog::warn("{}", value.error().message);
    }
  }
  return values;
}

std::string events_at(int64_t unix_ms) { return fmt::format("{}{:015}", keys::kEvents, unix_ms); }

}  // namespace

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

Result<> Directory::set_draining(const std::string& host, bool draining) {
  const std::string key = keys::kDraining + host;
  CCR_TRY(etcd_->commit({.then = {draining ? txn::put(key, encode_value(true)) : txn::erase(key)}}));
  return {};
}

Result<bool> Directory::is_draining(const std::string& host) {
  const TxnResult result = CCR_TRY(etcd_->read({txn::get(keys::kDraining + host)}));
  return result.ranges[0].first() != nullptr;
}

Result<> Directory::add_event(LoggedEvent event) {
  using std::chrono::floor;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  if (event.unix_ms == 0) event.unix_ms = floor<std::chrono::milliseconds>(now).count();
  event.text.resize(std::min(event.text.size(), kMaxEventText));
  const int64_t lease = kEventLeases + floor<std::chrono::days>(now).count();
  const std::string key = fmt::format("{}-{:016x}", events_at(event.unix_ms), random_id());
  const Txn write{.then = {txn::put(key, encode_value(event), lease)}};
  Result<TxnResult> written = etcd_->commit(write);
  if (!written && written.error().code == ENOENT) {
    // Each election starts every lease afresh, so one this long may never run out.
    CCR_TRY(
        etcd_->commit({.then = {txn::erase_between(keys::kEvents, events_at((now - kEventLife) / 1ms))}}));
    CCR_TRY(etcd_->grant_lease(lease, kEventLife));
    written = etcd_->commit(write);
  }
  CCR_TRY(written);
  return {};
}

Result<std::vector<LoggedEvent>> Directory::events(const std::string& workload, size_t limit) {
  const size_t page_size = workload.empty() ? std::min(limit, kEventPage) : kEventPage;
  std::vector<LoggedEvent> events;
  for (std::string before; events.size() < limit;) {
    const TxnResult result = CCR_TRY(etcd_->read({txn::get_last(keys::kEvents, before, page_size)}));
    const Range& page = result.ranges[0];
    for (LoggedEvent& event : decode_readable<LoggedEvent>(page)) {
      if (events.size() < limit && (workload.empty() || event.workload == workload)) {
        events.push_back(std::move(event));
      }
    }
    if (page.entries.size() < page_size) break;
    before = page.entries.back().key;
  }
  std::ranges::reverse(events);
  return events;
}

}  // namespace ccr::directory
