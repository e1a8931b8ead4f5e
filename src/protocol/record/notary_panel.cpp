#include "protocol/record/notary_panel.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kLookInterval = 100ms;
constexpr Duration kGatherSparesFor = 1s;  // by then every host that is well has answered a beat
constexpr Duration kSpreadInterval = 1s;

}  // namespace

void NotaryPanel::on_record() {
  renewal_.reset();
  spread_.clear();
  next_look_ = {};
}

void NotaryPanel::tick(const Record& record, bool renews, Time now) {
  if (!renews) renewal_.reset();
  if (now < next_look_) return;
  look(record, now);
  const bool may_pass_soon = lacks_quorum_since_ && now - *lacks_quorum_since_ < kStuckAfter;
  next_look_ = now + (may_pass_soon ? kRetryInterval : kLookInterval);
  if (!renews) return;
  renewal_ = next_list(record, now);
  if (renewal_ != record.notaries) return;
  renewal_.reset();
  if (!is_well()) return spread_.clear();
  if (now >= next_spread_) {
    next_spread_ = now + kSpreadInterval;
    spread_ = watch_.spread_notaries(record);
  }
  if (!spread_.empty()) renewal_ = spread_;
}

bool NotaryPanel::is_well() const {
  return seats_.size() >= kNotaries &&
         std::ranges::all_of(seats_, [](const Seat& seat) { return seat.health.is_fit(); });
}

void NotaryPanel::look(const Record& record, Time now) {
  const std::vector<Seat> before = std::exchange(seats_, {});
  Signers reached;
  for (const Notary& notary : record.notaries) {
    Seat& seat = seats_.emplace_back(notary, watch_.notary_health(notary), now, now);
    const auto old = std::ranges::find(before, notary, &Seat::named);
    if (seat.is_gone() && old != before.end() && old->is_gone()) seat.gone_since = old->gone_since;
    if (seat.health.is_leaving && old != before.end()) seat.leaving_since = old->leaving_since;
    if (!seat.is_gone()) reached.add(seat.holder().boot == notary.boot);
  }
  const bool has_quorum = reached.are_quorum_of(seats_.size());
  lacks_quorum_since_ = has_quorum ? std::nullopt : std::optional(lacks_quorum_since_.value_or(now));
}

std::vector<std::string> NotaryPanel::gone() const {
  std::vector<std::string> hosts;
  for (const Seat& seat : seats_) {
    if (seat.is_gone()) hosts.push_back(seat.named.host);
  }
  return hosts;
}

bool NotaryPanel::has_quorum_without(const std::string& host) const {
  Signers reached;
  for (const Seat& seat : seats_) {
    if (seat.is_well() && !seat.health.is_slow && seat.holder().host != host)
      reached.add(seat.holder().boot == seat.named.boot);
  }
  return reached.are_quorum_of(seats_.size());
}

// Spares go first to the seats of those that are gone, then to new seats, and last to those that are leaving
// or slow.
std::vector<Notary> NotaryPanel::next_list(const Record& record, Time now) const {
  const auto gives_way = [](const Seat& seat) { return seat.is_well() && !seat.health.is_fit(); };
  const auto stays = [&](const Seat& seat) { return !seat.is_gone() && !gives_way(seat); };
  std::vector<Notary> list(seats_.size());
  std::ranges::transform(seats_, list.begin(), &Seat::holder);
  if (list.size() >= kNotaries && std::ranges::all_of(seats_, stays)) return list;

  std::deque<Notary> spares;
  for (Notary& spare : watch_.spare_notaries(record)) {
    if (std::ranges::count(list, spare.disk, &Notary::disk) > 0) continue;
    // One host must never have two seats, so one that was wiped can only take its own.
    const size_t own = std::ranges::find(list, spare.host, &Notary::host) - list.begin();
    if (own < list.size()) {
      if (seats_[own].is_gone()) list[own] = std::move(spare);
    } else if (std::ranges::count(spares, spare.disk, &Notary::disk) == 0) {
      spares.push_back(std::move(spare));
    }
  }
  const auto is_held = [&](size_t seat) { return list[seat].disk == seats_[seat].named.disk; };
  const auto replace_where = [&](const auto& condition) {
    for (size_t seat = 0; seat < seats_.size() && !spares.empty(); ++seat) {
      if (!is_held(seat) || !condition(seats_[seat])) continue;
      list[seat] = spares.front();
      spares.pop_front();
    }
  };
  replace_where([](const Seat& seat) { return seat.is_gone(); });
  for (; list.size() < kNotaries && !spares.empty(); spares.pop_front()) list.push_back(spares.front());
  replace_where(gives_way);
  for (const Seat& seat : seats_) {
    if (list.size() > kFewestNotaries && now - seat.gone_since >= kShrinkNotariesAfter)
      std::erase(list, seat.named);
  }
  // One that is leaving still signs, so it stays for as long as the list has one that does not.
  const auto is_dead_weight = [&](const Seat& seat) {
    return seat.is_gone() && std::ranges::count(list, seat.named) > 0;
  };
  if (std::ranges::any_of(seats_, is_dead_weight)) return list;
  for (const Seat& seat : seats_) {
    if (now - seat.leaving_since >= kGatherSparesFor && list.size() > kFewestNotaries)
      std::erase(list, seat.holder());
  }
  return list;
}

}  // namespace ccr::protocol
