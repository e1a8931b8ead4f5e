#include "host/homing.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"

namespace ccr::host {
namespace {

using protocol::Role;

constexpr Duration kLeastRest = 3s;  // doubles with each recent move
constexpr int kMaxDoublings = 6;
constexpr Duration kForgetMovesAfter = 10min;
constexpr Duration kLongestLookInterval = 1min;
constexpr Duration kLookFurtherAfter = 1min;
constexpr int kMaxMovesUnderWay = 2;

bool takes_any_role(const Options& options) {
  return options.takes(Role::kPrimary) && options.takes(Role::kStandby) && options.takes(Role::kWitness);
}

bool lacks_only_standby(const protocol::Record& record) {
  return record.replica(Role::kStandby) == nullptr && record.replica(Role::kWitness) != nullptr;
}

bool crowds_its_witness(const protocol::Record& record) {
  const protocol::Member* standby = record.replica(Role::kStandby);
  const protocol::Member* witness = record.replica(Role::kWitness);
  return standby != nullptr && witness != nullptr && standby->host == witness->host;
}

// One replica may have the only host that would do for the other.
bool may_need_to_make_way(const protocol::Record& record) {
  return lacks_only_standby(record) || crowds_its_witness(record);
}

}  // namespace

Homing::Homing(Services& services, Requests& requests, const Outreach& outreach)
    : services_(services), requests_(requests), outreach_(outreach), random_(random_id()) {}

void Homing::step(Time now) {
  std::vector<protocol::Record> due;
  int under_way = 0;
  for (const auto& report : requests_.primaries()) {
    if (report->primary->is_protected_but_for_epochs() && report->primary->resync) ++under_way;
    if (is_due(*report, now)) due.push_back(report->record);
  }
  std::erase_if(watches_, [&](const auto& one) { return now - one.second.last_seen > kForgetMovesAfter; });
  if (under_way >= kMaxMovesUnderWay) return;
  for (const protocol::Record& record : due) {
    const Result<bool> moved = look_at(record, now);
    if (!moved) spdlog::debug("{}: cannot move it now: {}", record.spec.name, moved.error().message);
    if (moved != false) return;
  }
}

bool Homing::is_due(const control::CopyReport& report, Time now) {
  Watch& watch = watches_[report.record.spec.id];
  watch.last_seen = now;
  if (now - watch.last_move > kForgetMovesAfter) watch.recent_moves = 0;
  const bool moves_back = services_.options.move_back && !takes_any_role(services_.options);
  const bool may_move = may_need_to_make_way(report.record)
                            ? report.primary->state == control::State::kUnprotected
                            : moves_back && report.primary->is_protected_but_for_epochs();
  const auto layout =
      may_move && !report.primary->resync ? std::optional(control::Layout::of(report.record)) : std::nullopt;
  if (std::exchange(watch.layout, layout) != layout) {
    watch.at_rest_since = now;
    watch.next_look = now + jittered(kLeastRest * (1 << std::min(watch.recent_moves, kMaxDoublings)));
  }
  // A long epoch does not end the rest, but a move would run it again.
  const bool is_good_moment = may_need_to_make_way(report.record) ||
                              report.primary->state == control::State::kProtected ||
                              report.primary->reason.ends_with(protocol::kNoThirdRackReason);
  return layout && now >= watch.next_look && is_good_moment;
}

// A workload that is in place costs one small read each time its copies change. The others list the hosts
// around, less often the longer they have waited for room, and the fleet only once that has been long.
Result<bool> Homing::look_at(const protocol::Record& record, Time now) {
  Watch& watch = watches_[record.spec.id];
  watch.next_look =
      now + jittered(std::clamp<Duration>((now - watch.at_rest_since) / 8, kLeastRest, kLongestLookInterval));
  const bool makes_way = may_need_to_make_way(record);
  if (!makes_way && !control::is_out_of_place(record, CCR_TRY(services_.directory.hosts_of(record)))) {
    watch.next_look = Time::max();
    return false;
  }
  const std::vector<directory::HostInfo> hosts =
      CCR_TRY(now - watch.at_rest_since < kLookFurtherAfter ? services_.directory.hosts_around(record, {})
                                                            : services_.directory.recent_hosts());
  const auto move =
      crowds_its_witness(record) ? control::make_way_for_witness(record, hosts, random_())
      : makes_way                ? control::make_way_for_standby(record, hosts, random_())
                  : control::next_move(record, hosts, outreach_.out_of_reach(record.spec.id), random_());
  if (!move) return false;
  CCR_TRY(move->role == Role::kPrimary ? requests_.hand_primary_on(record.spec.id)
                                       : requests_.move_back(record.spec.id, move->role, move->target));
  watch = {.recent_moves = watch.recent_moves + 1, .last_seen = now, .last_move = now};
  const Role other = move->role == Role::kStandby ? Role::kWitness : Role::kStandby;
  const std::string event =
      fmt::format("moving the {} {}, to {}", name_of(move->role),
                  makes_way ? fmt::format("out of the {}'s way", name_of(other)) : "back", move->target);
  spdlog::info("{}: {}", record.spec.name, event);
  std::ignore = services_.directory.add_event({record.spec.name, services_.options.name, event});
  return true;
}

// So that the primaries of a rack do not all notice a returning host in the same second.
Duration Homing::jittered(Duration wait) {
  return wait + Duration(std::uniform_int_distribution<Duration::rep>(0, wait.count())(random_));
}

}  // namespace ccr::host
