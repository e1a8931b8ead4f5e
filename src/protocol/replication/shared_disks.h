// Which hosts keep their folders on one disk, so that they would lose them together.
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

namespace ccr::protocol {

struct SharedDisks {
  using Group = std::set<std::string, std::less<>>;

  std::vector<Group> groups{};  // of two hosts or more; a host whose folder spans disks is in several
  bool has_another = false;     // the cluster has more than one disk

  bool join(std::string_view one, std::string_view other) const {
    return std::ranges::any_of(groups,
                               [&](const auto& all) { return all.contains(one) && all.contains(other); });
  }
  // Where the cluster has only one disk, each host counts as having its own (W6).
  bool count_as_one(std::string_view one, std::string_view other) const {
    return one == other || (has_another && join(one, other));
  }
  // The other hosts that count as one with it.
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
