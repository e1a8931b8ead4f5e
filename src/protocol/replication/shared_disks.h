// Which hosts keep their folders on one disk, so that they would lose them together.
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

namespace ccr::protocol {

struct SharedDisks {
  using Group = std::set<std::string, std::less<>>;

  std::vector<Group> groups{};  // of two hosts or more
  bool has_another = false;     // the cluster has more than one disk

  bool join(std::string_view one, std::string_view other) const {
    return std::ranges::any_of(groups,
                               [&](const auto& all) { return all.contains(one) && all.contains(other); });
  }
  // Where the cluster has only one disk, each host counts as having its own (W6).
  bool count_as_one(std::string_view one, std::string_view other) const {
    return one == other || (has_another && join(one, other));
  }
};

}  // namespace ccr::protocol
