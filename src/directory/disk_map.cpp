#include "directory/disk_map.h"

#include <map>

namespace ccr::directory {
namespace {

using Group = DiskMap::Group;
using Hosts = std::vector<HostInfo>;

constexpr size_t kHostsToAsk = 8;  // two would do, but some may have died

bool has_disk(const HostInfo& host) { return !host.roles.empty() && !host.device.empty(); }

bool overlap(const auto& one, const auto& other) {
  return std::ranges::any_of(one, [&](const std::string& name) { return other.contains(name); });
}

bool has_two_disks(const Hosts& hosts, DiskVariety variety) {
  std::set<std::set<std::string>> seen;
  for (const HostInfo& host : hosts) {
    if (!has_disk(host)) continue;
    const std::set<std::string> devices = host.devices(variety);
    if (std::ranges::any_of(seen, [&](const auto& other) { return !overlap(devices, other); })) return true;
    seen.insert(devices);
  }
  return false;
}

// A host of 0.5.0 names only its topmost device. For a subvolume or an overlay that has the major number 0,
// and nobody else can look beneath it. So such a host may share a disk with any of its machine.
Hosts with_hidden_disks(Hosts hosts) {
  const auto boot_of = [](const HostInfo& host) { return host.device.substr(0, host.device.find(' ')); };
  std::set<std::string> boots;
  for (const HostInfo& host : hosts) {
    if (has_disk(host) && host.version == "0.5.0" && host.device.starts_with(boot_of(host) + " 0:"))
      boots.insert(boot_of(host));
  }
  for (HostInfo& host : hosts) {
    if (boots.contains(boot_of(host))) host.lower_devices.push_back(boot_of(host));
  }
  return hosts;
}

DiskVariety variety_of(const Hosts& hosts) {
  if (has_two_disks(with_hidden_disks(hosts), DiskVariety::kDisks)) return DiskVariety::kDisks;
  return has_two_disks(hosts, DiskVariety::kLoopDevices) ? DiskVariety::kLoopDevices : DiskVariety::kOne;
}

// Without those that are smaller than `least`, or part of another.
std::vector<Group> largest(std::vector<Group> groups, size_t least) {
  std::ranges::sort(groups, [](const Group& one, const Group& other) {
    return one.size() != other.size() ? one.size() > other.size() : one < other;
  });
  std::vector<Group> kept;
  for (Group& group : groups) {
    const auto has_it = [&](const Group& other) { return std::ranges::includes(other, group); };
    if (group.size() >= least && std::ranges::none_of(kept, has_it)) kept.push_back(std::move(group));
  }
  return kept;
}

std::vector<Group> group_by_disk(const Hosts& hosts, DiskVariety variety, size_t least) {
  std::map<std::string, Group> by_device;
  for (const HostInfo& host : hosts) {
    if (!has_disk(host)) continue;
    for (const std::string& device : host.devices(variety)) by_device[device].insert(host.name);
  }
  std::vector<Group> groups;
  groups.reserve(by_device.size());
  for (auto& [device, names] : by_device) groups.push_back(std::move(names));
  return largest(std::move(groups), least);
}

Hosts members_of(const Group& group, const Hosts& hosts) {
  Hosts members;
  std::ranges::copy_if(hosts, std::back_inserter(members),
                       [&](const HostInfo& host) { return has_disk(host) && group.contains(host.name); });
  return members;
}

Group without(Group group, const Hosts& hosts) {
  for (const HostInfo& host : hosts) {
    if (has_disk(host)) group.erase(host.name);
  }
  return group;
}

}  // namespace

DiskVariety DiskMap::variety_with(const Hosts& hosts) const {
  DiskVariety variety = std::max(variety_, variety_of(hosts));
  for (const HostInfo& host : hosts) variety = std::max(variety, host.known_variety);
  return variety;
}

Hosts DiskMap::hosts_to_ask(const Hosts& listed) const {
  const DiskVariety variety = variety_with(listed);
  const bool may_learn = variety_with(with_hidden_disks(listed)) != variety_;
  Hosts asked;
  for (const HostInfo& host : listed) {
    if (!may_learn || (!has_disk(host) && host.known_variety <= variety_)) continue;
    const DiskVariety before = variety_with(asked);
    asked.push_back(host);
    if (asked.size() > kHostsToAsk && variety_with(asked) == before) asked.pop_back();
  }
  for (const Group& group : groups_) {
    const Hosts members = members_of(group, listed);
    if (group_by_disk(members, variety, 1).size() < 2) continue;
    std::ranges::copy_if(members, std::back_inserter(asked), [&](const HostInfo& host) {
      return std::ranges::count(asked, host.name, &HostInfo::name) == 0;
    });
  }
  return asked;
}

// A host that is away may be on the disk of any whom it has shared with.
void DiskMap::learn(const Hosts& listed, const Hosts& answered) {
  variety_ = variety_with(with_hidden_disks(answered));  // it is for good, so it takes proof
  const DiskVariety variety = variety_with(listed);
  const std::vector<Group> present = group_by_disk(listed, variety, 2);
  std::vector<Group> next = present;
  const auto add = [&](Group group, const Group& more) {
    group.insert(more.begin(), more.end());
    next.push_back(std::move(group));
  };
  for (const Group& old : groups_) {
    const std::vector<Group> parts = group_by_disk(members_of(old, answered), variety, 1);
    if (parts.empty()) next.push_back(old);
    for (const Group& part : parts) add(part, without(old, answered));
    const Group away = without(old, listed);
    for (const Group& group : present) {
      if (!away.empty() && overlap(group, old)) add(group, away);
    }
  }
  groups_ = largest(std::move(next), 2);
}

protocol::SharedDisks DiskMap::shared_disks(const Hosts& listed) const {
  return {groups_, variety_with(listed) != DiskVariety::kOne};
}

protocol::SharedDisks shared_disks(const Hosts& listed) {
  return {group_by_disk(listed, DiskVariety::kDisks, 2), variety_of(listed) == DiskVariety::kDisks};
}

}  // namespace ccr::directory
