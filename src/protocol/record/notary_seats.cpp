#include "protocol/record/notary_seats.h"

#include "protocol/record/notary.h"

namespace ccr::protocol {
namespace {

constexpr size_t kSeatsToSpare = kNotaries / 2;

size_t seats_in(const std::vector<Site>& seats, const std::string& rack) {
  return std::ranges::count(seats, rack, &Site::rack);
}

size_t seats_with_primaries(const std::vector<Site>& seats) {
  return std::ranges::count_if(seats, &Site::takes_primaries);
}

}  // namespace

Crowding crowding_of(const std::vector<Site>& seats, const std::string& own_rack) {
  Crowding crowding;
  std::map<std::string, size_t> by_rack;
  for (const Site& seat : seats) {
    if (++by_rack[seat.rack] <= kSeatsToSpare) continue;
    crowding.needs_one_rack = true;
    crowding.in_other_racks += seat.rack == own_rack ? 0 : 1;
  }
  if (crowding.needs_one_rack)
    crowding.on_primary_hosts = std::max(seats_with_primaries(seats), kSeatsToSpare) - kSeatsToSpare;
  return crowding;
}

std::vector<Site> choose_seats(const std::vector<Site>& ranked, const std::string& own_rack) {
  std::vector<Site> seats;
  const auto seat_where = [&](const auto& condition) {
    for (const Site& site : ranked) {
      if (seats.size() < kNotaries && std::ranges::count(seats, site) == 0 && condition(site))
        seats.push_back(site);
    }
  };
  const auto rack_has_room = [&](const Site& site) { return seats_in(seats, site.rack) < kSeatsToSpare; };
  seat_where(rack_has_room);
  if (seats.size() == kNotaries) return seats;

  seats.clear();
  const auto is_allowed = [&](const Site& site) { return site.rack == own_rack || rack_has_room(site); };
  seat_where([&](const Site& site) {
    return is_allowed(site) && (!site.takes_primaries || seats_with_primaries(seats) < kSeatsToSpare);
  });
  seat_where(is_allowed);
  seat_where([](const Site&) { return true; });
  return seats;
}

}  // namespace ccr::protocol
