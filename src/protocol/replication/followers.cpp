#include "protocol/replication/followers.h"

#include <algorithm>

namespace ccr::protocol {

Followers::Followers(const Context& context, const Log& log, Time now)
    : context_(context), log_(log), timely_at_(now) {
  for (const Member& replica : context_.record().replicas)
    all_.emplace_back(context_.network, replica, 0, now).recorded = true;
  for (const Member& laggard : context_.record().lagging)
    all_.emplace_back(context_.network, laggard, 0, now).lag.inherit(now);
}

Follower* Followers::find(CopyId id) {
  const auto found = std::ranges::find(all_, id, [](const Follower& one) { return one.member().id; });
  return found == all_.end() ? nullptr : &*found;
}

const Follower* Followers::recorded(Role role) const {
  const Member* replica = context_.record().replica(role);
  return replica == nullptr ? nullptr : find(replica->id);
}

void Followers::remove(CopyId id) {
  context_.network.disconnect(id);
  opened_.erase(id);
  all_.remove_if([&](const Follower& follower) { return follower.member().id == id; });
}

// An echo may take longer to come than a silent replica has, or a primary that hears nothing. If another
// replica answers, the queue can only be at the silent one's host.
void Followers::look_for_queue(Time now) {
  const auto answers = [&](const Follower& one) { return is_elsewhere(one) && one.within_lease(now); };
  const bool one_answers = std::ranges::any_of(all_, answers);
  if (one_answers || count_heard(now) == 0) timely_at_ = now;
  for (Follower& follower : all_) {
    LinkGauge& gauge = follower.gauge();
    const std::string_view from = one_answers ? follower.member().host : std::string_view();
    if ((follower.awaited() || follower.lag.is_brief()) && is_elsewhere(follower) && !answers(follower) &&
        context_.environment.late_arrivals().explain(gauge.acknowledged(), now, from)) {
      gauge.on_late(now);
    }
  }
}

std::optional<Failure> Followers::failure(const Follower& follower, Time now) const {
  const bool is_urgent = follower.awaited() || follower.is_lagging() ||
                         log_.bytes_between(follower.held(), log_.last().index) >= kMaxLogBytes;
  const std::optional<Failure> own = follower.failure(now, is_urgent ? kDropReplicaAfter : kDropRecruitAfter);
  if (own) return own;
  if (follower.is_too_slow(now) && can_spare(follower, now))
    return Failure{Failure::Kind::kLate, "its host is short of CPU"};
  return std::nullopt;
}

bool Followers::is_lost(const Follower& follower, Time now) const {
  const std::optional<Failure> found = failure(follower, now);
  return found && found->kind == Failure::Kind::kLost;
}

bool Followers::is_well(const Follower& follower, Time now) const {
  return !failure(follower, now) && (!follower.is_lagging() || follower.has_reconciled());
}

std::string Followers::why_lagging(const Follower& laggard, Time now) const {
  if (const std::optional<Failure> found = failure(laggard, now)) return std::string(found->reason);
  return laggard.lag.reason() + (laggard.answers(now) ? ", and is catching up" : "");
}

// It is slow but not lost, so it goes only if a swap is possible and the others let replies flow.
bool Followers::can_spare(const Follower& follower, Time now) const {
  if (!(follower.awaited() || follower.is_lagging()) || context_.keeper.is_cut_off(now)) return false;
  bool has_disk = follower.member().role != Role::kWitness;
  bool has_backer = false;
  for (const Follower& one : all_) {
    if (&one == &follower || !one.awaited() || one.hardly_runs(now) || one.failure(now, kDropReplicaAfter))
      continue;
    has_disk |= could_be_last_disk(one) && !disks_.lack_log;
    has_backer |= is_elsewhere(one);
  }
  return has_disk && has_backer;
}

// A standby may be placed beside a witness that had failed, and then recovers. It is the witness that moves.
bool Followers::has_own_host(const Follower& follower) const {
  const Follower* standby = recorded(Role::kStandby);
  const bool beside_standby =
      standby != nullptr && standby != &follower && standby->member().host == follower.member().host;
  return is_elsewhere(follower) && !beside_standby;
}

bool Followers::could_be_last_disk(const Follower& follower) const {
  return follower.member().role == Role::kWitness &&
         (!context_.record().spec.survives_rack ||
          context_.environment.shared_disks().are_in_two_racks(follower.member().host, context_.self.host));
}

bool Followers::has_disk(Time now) const {
  return std::ranges::any_of(all_, [&](const Follower& one) {
    return one.recorded && could_be_last_disk(one) && !failure(one, now);
  });
}

bool Followers::has_backer(Time now) const {
  return std::ranges::any_of(
      all_, [&](const Follower& one) { return one.recorded && is_elsewhere(one) && !failure(one, now); });
}

Follower* Followers::furthest_behind(Time now, std::optional<Role> role) {
  Follower* found = nullptr;
  for (Follower& one : all_) {
    if (role && one.member().role != role) continue;
    const bool is_behind = one.is_lagging() || one.leaving || (one.awaited() && one.held() < log_.retired());
    if (is_behind && !is_lost(one, now) && (found == nullptr || one.held() < found->held())) found = &one;
  }
  return found;
}

bool Followers::has_whole_copy(Time now) const {
  return std::ranges::any_of(all_, [&](const Follower& one) {
    return one.recorded && opened_.contains(one.member().id) && !failure(one, now);
  });
}

bool Followers::all_answer(Time now) const {
  const auto is_silent = [&](const Follower& one) {
    return (one.recorded || one.proposed) && !one.within_lease(now);
  };
  return !context_.record().replicas.empty() && std::ranges::none_of(all_, is_silent);
}

// A recruit that answers is no reason to hold off a standby that could take over long before it is filled.
// Nor is a witness on this host, which backs no reply.
bool Followers::hears_no_backer(Time now) const {
  return std::ranges::none_of(all_, [&](const Follower& one) {
    return one.awaited() && is_elsewhere(one) && !one.is_silent(now, kDeafAfter);
  });
}

bool Followers::awaits_silent_one(Time now) const {
  return std::ranges::any_of(
      all_, [&](const Follower& one) { return one.awaited() && one.is_silent(now, kDeafAfter); });
}

ptrdiff_t Followers::count_heard(Time now) const {
  return std::ranges::count_if(
      all_, [&](const Follower& one) { return is_elsewhere(one) && !one.is_silent(now, kDeafAfter); });
}

bool Followers::are_all_late(Time now) const {
  return now - timely_at_ >= kTooFarAfter && count_heard(now) >= 2;
}

bool Followers::is_behind_queue(Time now) const {
  const auto is_clear = [&](const Follower& one) {
    return one.recorded && is_elsewhere(one) && !one.gauge().is_full(now) && !one.is_silent(now, kDeafAfter);
  };
  const auto is_queued = [&](const Follower& one) { return one.recorded && one.gauge().is_strained(); };
  return std::ranges::any_of(all_, is_queued) && std::ranges::none_of(all_, is_clear);
}

bool Followers::is_held_back(Time now) const {
  return std::ranges::any_of(all_, [&](const Follower& one) {
    const bool throttles = one.awaited() || (one.lag.excess_bytes() && one.has_short_link(now));
    return throttles && (one.has_slow_link() || one.gauge().has_stopped(now));
  });
}

// A recruit slows the guest only once the log is full, and a laggard only while it stores what it is sent,
// or that stands in a queue.
void Followers::survey_queues(std::vector<pacing::Queue>& queues, Time now) const {
  queues.clear();
  for (const Follower& one : all_) {
    const std::optional<uint64_t> most_bytes = one.awaited() ? UINT64_MAX : one.lag.excess_bytes();
    const bool has_stopped = now - one.progressed() >= kReopenAfter && !one.gauge().is_full(now);
    if (!most_bytes || (!one.awaited() && has_stopped)) continue;
    queues.push_back({&one.allowance(), std::min(one.unsent_bytes(log_), *most_bytes),
                      one.awaited() && one.gauge().has_stopped(now), name_of(one.member().role),
                      one.member().host, one.gauge().round_trip()});
  }
}

}  // namespace ccr::protocol
