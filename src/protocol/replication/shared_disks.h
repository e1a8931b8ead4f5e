// Which hosts would lose their folders together: those on one disk, and for a workload that is to survive a
// rack, those in one rack.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

namespace ccr::protocol {

struct SharedDisks {
  using Group = std::set<std::string, std::less<>>;
  using Racks = std::map<std::string, std::string, std::less<>>;  // by host

  std::vector<Group> groups{};  // of two hosts or more; a host whose folder spans disks is in several
  bool has_another = false;     // the cluster has more than one disk
  std::shared_ptr<const Racks> racks{};
  bool by_rack = false;  // the hosts of a rack count as one (W7)

  std::string_view rack_of(std::string_view host) const {  // empty if it is not known
    if (racks == nullptr) return {};
    const auto found = racks->find(host);
    return found == racks->end() ? std::string_view() : found->second;
  }
  bool are_in_one_rack(std::string_view one, std::string_view other) const {
    return !rack_of(one).empty() && rack_of(one) == rack_of(other);
  }
  bool are_in_two_racks(std::string_view one, std::string_view other) const {
    return !rack_of(one).empty() && !rack_of(other).empty() && rack_of(one) != rack_of(other);
  }
  bool join(std::string_view one, std::string_view other) const {
    return std::ranges::any_of(groups,
                               [&](const auto& all) { return all.contains(one) && all.contains(other); });
  }
  // Where the cluster has only one disk, each host counts as having its own (W6).
  bool count_as_one(std::string_view one, std::string_view other) const {
    return one == other || (has_another && join(one, other)) || (by_rack && are_in_one_rack(one, other));
  }
  // The other hosts on its disk that count as one with it.
  Group beside(std::string_view host) const {
    Group others;
    for (const Group& group : groups) {
      if (has_another && group.contains(host)) others.insert(group.begin(), group.end());
    }
    others.erase(std::string(host));
    return others;
  }
};

}  // namespace ccr::protocol
