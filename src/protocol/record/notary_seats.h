// Which five hosts make the best notaries, by where they stand (N5). Pure functions.
//
// A quorum is lost with any three. So no rack holds over two. Where the racks are too few for that, the
// workload's own takes the rest, and hosts that run no primary go first, since there are few of them to die.
#pragma once

#include <string>
#include <vector>

namespace ccr::protocol {

struct Site {
  std::string host;
  std::string rack;
  bool takes_primaries = true;

  bool operator==(const Site&) const = default;
};

// Less is better.
struct Crowding {
  size_t in_other_racks = 0;  // seats beyond a rack's two
  bool needs_one_rack = false;
  size_t on_primary_hosts = 0;  // seats beyond two, if it does

  auto operator<=>(const Crowding&) const = default;
};

Crowding crowding_of(const std::vector<Site>& seats, const std::string& own_rack);
// Of choices that are equally spread, it takes the one that comes first in `ranked`.
std::vector<Site> choose_seats(const std::vector<Site>& ranked, const std::string& own_rack);

}  // namespace ccr::protocol
