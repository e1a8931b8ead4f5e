#include "protocol/replication/lag_watch.h"

#include <algorithm>

#include "protocol/liveness/reminders.h"

namespace ccr::protocol {
namespace {

// Through a slow etcd, a swap would outlast most stalls. So hundreds that stall together also hold back.
constexpr int kLeastWaitInReads = 6;
constexpr Duration kUsualRead = 20ms;  // when a whole rack asks at once; only the time beyond this counts

// Between hosts this far apart, leaving and rejoining take about this long. To set a replica aside sooner
// would spare clients little, and machines behind such paths often stall for 20 ms.
constexpr Duration kFarRoundTrip = 500us;
constexpr Duration kLeastWaitIfFar = 40ms;

// A replica that has an excuse for being late steps aside only once it has been silent for this long.
constexpr Duration kLeastSilence = kRemindAfter + kUsualDelay + 5ms;

Duration least_wait(const Followers& followers, const Contention& contention) {
  const auto is_far = [](const Follower& one) {
    return one.recorded && one.gauge().round_trip() >= kFarRoundTrip;
  };
  if (std::ranges::any_of(followers, is_far)) return kLeastWaitIfFar;
  return contention.is_crowded_surge() ? kUsualDelay : 0ns;  // for the answer to a knock
}

// A standby's host that answers has neither died nor frozen.
bool may_wait_for_core(const Contention& contention, const Follower& follower) {
  return follower.member().role == Role::kStandby ? follower.lateness.does_host_run()
                                                  : contention.may_witness_wait_for_core();
}

}  // namespace

// Half way to its threshold a replica is in doubt, and the primary reads the record. That shows how quick a
// swap would be, and that it is not the primary which has gone deaf.
Time LagWatch::tick(bool may_step_aside, Time now) {
  const Duration own_stall = now - std::exchange(due_, Time::max());
  bool has_doubt = false;
  watch_disks(now);
  for (Follower& one : followers_) {
    if (one.leaving) continue;
    one.is_overdue = false;
    Lateness& lateness = one.lateness;
    lateness.on_own_stall(own_stall, now);
    follow(one, now);
    knock(one, now);
    lateness.excuse_delays(may_wait_for_core(contention_, one));
    const Time silent_at = has_excuse(one, now) ? one.spoke() + kLeastSilence : Time();
    Time next = std::max(lateness.doubted_at(), silent_at - kUsualRead);
    if (now >= next && may_step_aside && lateness.is_known() && could_do_without(one)) {
      has_doubt |= one.recorded;
      const std::optional<Duration> read = one.recorded ? time_for_etcd(now) : 0ns;
      const Duration for_etcd = kLeastWaitInReads * (read.value_or(0ns) - kUsualRead);
      next = lateness.when_it_reaches(
          std::max({lateness.threshold(), for_etcd, least_wait(followers_, contention_)}));
      next = std::max(next, silent_at);
      one.is_overdue = read && now >= next && do_others_keep_up(one, now);
      one.overdue_after = now - lateness.when_it_reaches(0ns);
    }
    if (next > now) due_ = std::min(due_, next);
  }
  if (!has_doubt) asked_.reset();
  run_race(now);
  return due_;
}

// The home witness shares the primary's cores, and it is the primary that leaves a host which lacks them.
void LagWatch::run_race(Time now) {
  runners_.clear();
  for (const Follower& one : followers_) {
    if (!one.has_reconciled() || one.is_down() || (one.is_lagging() && !one.is_current())) continue;
    const bool waits_for_core = !followers_.is_elsewhere(one) && contention_.may_witness_wait_for_core();
    runners_.push_back({one.member().id, one.held(), one.gauge().round_trip(), !one.is_named(),
                        waits_for_core || one.link_stays_short(now)});
  }
  followers_.race().tick(runners_, log_.last().index, now);
}

// A witness's host would answer while its disk stalls.
void LagWatch::knock(Follower& follower, Time now) const {
  if (follower.member().role != Role::kStandby || !follower.lateness.take_knock(now)) return;
  context_.environment.send_pulse(follower.member(),
                                  {Pulse::Kind::kKnock, context_.record().term, stamp_of(now)});
}

void LagWatch::watch_disks(Time now) {
  Index received = 0;
  Index stored = 0;
  int disks = 0;
  for (const Follower& one : followers_) {
    if (!one.recorded || !one.has_reconciled()) continue;
    if (one.member().role == Role::kStandby) {
      received = one.held();
    } else {
      stored = std::max(stored, one.held());
      ++disks;
    }
  }
  contention_.on_disks(log_, stored, disks > 1 ? received : 0, now);
}

bool LagWatch::has_excuse(const Follower& follower, Time now) const {
  return follower.waits_for_delivery() || may_wait_for_core(contention_, follower) ||
         (follower.is_writing() && contention_.are_disks_busy(now));
}

// Entries that wait for a link are not late, so that a short one throttles the guest (L6).
void LagWatch::follow(Follower& follower, Time now) const {
  const bool is_rejoining = follower.is_lagging() && follower.barrier != 0 && !follower.proposed;
  const bool is_watched = (follower.recorded || is_rejoining) && follower.has_reconciled() &&
                          !follower.waits_for_credit() && !follower.link_stays_short(now);
  const Index others = is_watched ? held_by_others(follower) : 0;
  if (others <= follower.held()) return follower.lateness.cancel();
  // A standby answers the first entry that reaches it, and a witness may be writing all of them.
  const Index awaited = follower.member().role == Role::kStandby ? follower.held() + 1 : others;
  follower.lateness.begin(log_.bytes_between(follower.held(), awaited), now);
}

// By all those in sync. Or 0, unless they have a disk and another host among them.
Index LagWatch::held_by_others(const Follower& follower) const {
  Index held = log_.last().index;
  bool has_disk = false;
  bool has_backer = false;
  for (const Follower& other : followers_) {
    if (&other == &follower || !other.recorded) continue;
    held = std::min(held, other.held());
    has_disk |= followers_.could_be_last_disk(other);
    has_backer = has_backer || followers_.is_elsewhere(other);
  }
  return has_disk && has_backer ? held : 0;
}

// While the copies differ, each is needed as it is.
bool LagWatch::could_do_without(const Follower& follower) const {
  const Record& record = context_.record();
  return !record.dispute.open && !context_.keeper.is_failing() &&
         context_.keeper.panel().has_quorum_without(follower.member().host);
}

// A cause that they share may have let them store just one more entry.
bool LagWatch::do_others_keep_up(const Follower& follower, Time now) const {
  return std::ranges::all_of(followers_, [&](const Follower& other) {
    if (&other == &follower || !other.recorded) return true;
    const bool stores = other.held() == log_.last().index ||
                        now - other.lateness.stored_at() < follower.lateness.threshold() / 2;
    return stores && !other.leaving && other.answers(now);
  });
}

// Nothing until it has answered.
std::optional<Duration> LagWatch::time_for_etcd(Time now) {
  if (!asked_) {
    asked_ = now;
    answered_in_.reset();
    context_.keeper.refresh();
  }
  if (!answered_in_ && context_.keeper.read_since(*asked_)) answered_in_ = now - *asked_;
  return answered_in_;
}

}  // namespace ccr::protocol
