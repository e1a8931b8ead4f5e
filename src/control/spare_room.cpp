#include "control/spare_room.h"

#include "base/units.h"
#include "control/ranking.h"
#include "protocol/replication/status.h"

namespace ccr::control {
namespace {

using directory::HostInfo;
using protocol::Member;

constexpr uint64_t kWorkingBytes = 64 * kMiB;  // that a witness needs beside its image
constexpr uint64_t kRoundingSteps = 50;        // in a disk's capacity; its entry rounds its use down to one

uint64_t free_on(const HostInfo& host) {
  return host.disk_capacity - std::min(host.disk_capacity, host.disk_used);
}

// Of those that each have `least`. Hosts on one device count once.
uint64_t free_in_all(const std::vector<HostInfo>& hosts, uint64_t least) {
  std::map<std::string_view, uint64_t> by_device;
  for (const HostInfo& host : hosts) {
    uint64_t& free = by_device[host.device.empty() ? host.name : host.device];
    if (free_on(host) >= least) free = std::max(free, free_on(host));
  }
  uint64_t sum = 0;
  for (const auto& [device, free] : by_device) sum += free;
  return sum;
}

std::vector<HostInfo> takers_of(const Member& lost, std::vector<HostInfo> hosts,
                                const protocol::Record& record, uint64_t resident_bytes,
                                const protocol::SharedDisks& shared) {
  for (const Member& witness : record.witnesses()) {
    std::erase_if(hosts, [&](const HostInfo& host) {
      return witness.id == lost.id ? host.name == lost.host : shared.count_as_one(host.name, witness.host);
    });
  }
  // A disk that takes no writes may still have free space. A ready standby has just tested its own.
  const Member& standby = *record.replica(protocol::Role::kStandby);
  std::erase_if(hosts,
                [&](const HostInfo& host) { return host.notary_problem && host.name != standby.host; });
  const Member& leader = lost.host == record.primary.host ? standby : record.primary;
  for (HostInfo& host : hosts) host.overcommit &= host.name != leader.host;  // as in place_beside
  return rank_hosts(hosts, need_of_disk(record.spec, {}, resident_bytes), 0).hosts;
}

}  // namespace

// A new witness takes no more than the old one's image and log, nor than the guest's memory.
std::optional<std::string> why_short_of_room(const std::vector<HostInfo>& hosts,
                                             const protocol::Record& record, uint64_t resident_bytes,
                                             const protocol::SharedDisks& shared) {
  const auto entry_of = [&](const Member& copy) {
    return std::ranges::find(hosts, copy.host, &HostInfo::name);
  };
  const auto is_unlisted = [&](const Member& copy) { return entry_of(copy) == hosts.end(); };
  if (record.replica(protocol::Role::kStandby) == nullptr ||
      std::ranges::any_of(record.replicas, is_unlisted))
    return std::nullopt;
  for (const Member& lost : record.witnesses()) {
    const HostInfo& host = *entry_of(lost);
    const uint64_t used = host.disk_used + std::min(host.disk_capacity / kRoundingSteps,
                                                    std::max<uint64_t>(host.witnesses, 1) * resident_bytes);
    const uint64_t own = std::min(std::min(resident_bytes, used) + kWorkingBytes, record.spec.image_bytes);
    const uint64_t all = host.witnesses > 1 ? used + kWorkingBytes : own;
    if (free_in_all(takers_of(lost, hosts, record, resident_bytes, shared), own) >= all) continue;
    return fmt::format("if {} failed, replies would soon wait for a new witness{}", lost.host,
                       protocol::kNoThirdDiskReason);
  }
  return std::nullopt;
}

}  // namespace ccr::control
