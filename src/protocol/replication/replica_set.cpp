#include "protocol/replication/replica_set.h"

#include <algorithm>

#include "base/peer_errors.h"

namespace ccr::protocol {
namespace {

constexpr Duration kCatchUpLimit = 2s;
constexpr Duration kDismissalInterval = 10s;
constexpr Duration kEvictWithin = 2s;  // its host has stopped waiting soon after
constexpr Duration kMakeWayFor = 3s;   // and then a standby has as long, since the witness may be unable
constexpr Index kCaughtUpWithin = 8;   // entries
// A host that has restarted may admit a new witness just before its old one answers.
constexpr Duration kAwaitOldCopyFor = 300ms;
constexpr Duration kAwaitRestartFor = 250ms;  // of a witness's daemon, before its image is sent elsewhere

// Unlike std::erase_if, it lets `stays` change its element and look at the others.
void sift(std::vector<Repair::Recruit>& recruits, const auto& stays) {
  for (auto one = recruits.begin(); one != recruits.end();) one = stays(*one) ? one + 1 : recruits.erase(one);
}

// An operator may have moved a witness's folder to the other one's host (R13). The rules count witnesses, so
// only one stays.
void drop_witness_beside_another(Followers& followers, Time now) {
  const Follower* first = nullptr;
  for (Follower& one : followers) {
    if (!one.recorded || one.member().role != Role::kWitness || !one.has_reconciled()) continue;
    if (first != nullptr && first->member().host == one.member().host && followers.is_well(*first, now))
      one.give_up("its host has the other witness");
    first = &one;
  }
}

// As in a power cut, after which its host is back and empty, and the best place for the next.
bool failed_before_this_term(const Follower& follower) {
  return follower.member().role == Role::kStandby && !follower.has_reconciled();
}

}  // namespace

ReplicaSet::ReplicaSet(const Context& context, Followers& followers, const Release& release,
                       const SecondDisk& second_disk, const Log& log, const Streams& streams, Repair& repair,
                       Time now)
    : context_(context),
      followers_(followers),
      second_disk_(second_disk),
      log_(log),
      streams_(streams),
      repair_(repair),
      membership_(context, followers, release, second_disk, repair.search, now) {
  sift(recruits_, [&](const Recruit& one) { return resume(one, now); });
}

// This log goes on where the last term's ended, so all that the recruit has applied still stands (R5).
bool ReplicaSet::resume(const Recruit& recruit, Time now) {
  if (!recruit.started) return true;
  if (context_.record().names(recruit.member.id)) return false;
  followers_.add(recruit.member, recruit.held, now);
  // Each term gives it the full time to answer, and terms may be shorter than that.
  if (now - recruit.answered < kDropRecruitAfter) return true;
  drop(recruit, "it stopped answering", now);
  return false;
}

std::vector<Laggard> ReplicaSet::laggards(Time now) const {
  std::vector<Laggard> all;
  for (const Follower& one : followers_) {
    if (!one.is_lagging()) continue;
    all.push_back({one.member(), log_.bytes_between(one.held(), log_.last().index), one.lag.age(now),
                   followers_.why_lagging(one, now)});
  }
  return all;
}

// A new replica is a copy of the primary, which may be the one that is wrong.
Result<> ReplicaSet::replace(Role role, const std::string& host, CopyId leaving) {
  const Record& record = context_.record();
  if (role == Role::kPrimary) return fail("a primary moves by a switchover");
  if (record.dispute.open) return fail("`ccr verify` found that its copies differ: choose first");
  const Member* holder = record.replica(role);
  for (const Follower& one : followers_) {
    if (one.lag.is_brief() && one.member().role == role && followers_.has_own_host(one) &&
        (role == Role::kStandby || !search_.is_stand_in(one.member().host)))
      holder = &one.member();
  }
  for (const Member& one : record.replicas) {  // two witnesses never share a rack (W7)
    if (record.spec.survives_rack && role == Role::kWitness && one.role == role &&
        context_.environment.shared_disks().are_in_one_rack(one.host, host) && one.host != context_.self.host)
      holder = &one;
  }
  Follower* follower = followers_.find(leaving == 0 && holder != nullptr ? holder->id : leaving);
  if (follower == nullptr || !follower->is_named()) return {};  // its place is vacant already
  if (!follower->is_current()) {
    follower->give_up("it was asked to move");
    return {};
  }
  if (!followers_.is_elsewhere(*follower))
    return fail("its second witness stays with the primary, which moves by a switchover");
  Record moved = record;
  for (Member& one : moved.replicas) one.host = one.id == follower->member().id ? host : one.host;
  if (leaving == 0 && second_disk_.indispensable_host(moved) && !second_disk_.indispensable_host(record))
    return fail(Error::Kind::kSharesADisk, "{} {}", host,
                wording::kSharesADisk);  // it would only move away again
  return search_.replace(follower->member(), host);
}

Result<> ReplicaSet::check_standby_is_spare() const {
  if (context_.record().dispute.open) return fail("`ccr verify` found that its copies differ");
  return second_disk_.has_two_sound_witnesses() ? Result<>() : fail("it has only one sound witness");
}

// A named one gets entries until the swap is sealed, so that a swap which fails costs nothing.
Result<> ReplicaSet::evict(CopyId standby, const std::string& reason, Time now) {
  CCR_TRY(check_standby_is_spare());
  Follower* follower = followers_.find(standby);
  const auto recruit =
      std::ranges::find(recruits_, standby, [](const Recruit& one) { return one.member.id; });
  if (follower != nullptr && follower->member().role != Role::kStandby) return fail("it is no standby");
  if (follower != nullptr && (follower->is_named() || follower->proposed)) {
    follower->evicted_for = reason;
    evicts_until_ = now + kEvictWithin;
  } else if (recruit != recruits_.end()) {
    drop(*recruit, reason, now);
    recruits_.erase(recruit);
  }
  return {};
}

void ReplicaSet::make_way_for_witness(Time now) {
  if (now >= makes_way_until_ + kMakeWayFor) makes_way_until_ = now + kMakeWayFor;
  if (const Member* standby = now < makes_way_until_ ? context_.record().any_standby() : nullptr)
    std::ignore = evict(standby->id, "gateways reach only the witness", now);
}

void ReplicaSet::end_stale_evictions(Time now) {
  for (Follower& one : followers_) {
    if (one.evicted_for.empty() || one.leaving) continue;
    if (now >= evicts_until_ || !check_standby_is_spare()) one.evicted_for.clear();
  }
}

void ReplicaSet::close() {
  for (const Recruit& recruit : recruits_) {
    if (!recruit.started) context_.network.disconnect(recruit.member.id);
  }
  while (followers_.size() > 0) followers_.remove(followers_.begin()->member().id);
}

void ReplicaSet::follow_record(Time now) {
  if (context_.keeper.unsettled()) return;
  const Record& record = context_.record();
  std::vector<CopyId> removed;
  for (Follower& follower : followers_) {
    const CopyId id = follower.member().id;
    std::optional<Failure> failure = followers_.failure(follower, now);  // judged while it is still awaited
    if (!follower.evicted_for.empty()) failure = Failure{Failure::Kind::kLost, follower.evicted_for};
    const bool steps_aside = !failure && follower.is_overdue && record.has_laggard(id);
    if (!failure && follower.leaving) failure = kFellBehind;
    const bool is_removed = follower.is_named() && !record.names(id);
    const bool was_recorded = std::exchange(follower.recorded, record.has_replica(id));
    follower.proposed = follower.leaving = false;
    if (follower.recorded && !was_recorded) on_joined(follower, now);
    if (was_recorded && record.has_laggard(id)) ++lags_;
    if (is_removed || (was_recorded && !follower.recorded))
      steps_aside ? on_stepped_aside(follower, now) : on_left(follower, failure, now);
    if (is_removed) removed.push_back(id);
  }
  for (const CopyId id : removed) followers_.remove(id);
}

void ReplicaSet::on_joined(Follower& follower, Time now) {
  const Member& member = follower.member();
  context_.environment.note(describe(member) + " is in sync");
  follower.barrier = 0;
  if (follower.is_lagging()) follower.on_rejoined(now);
  std::erase_if(recruits_, [&](const Recruit& one) { return one.member.id == member.id; });
  if (member.role == Role::kStandby || followers_.has_own_host(follower) || !cover(now).lacks_witness())
    losses_.erase(member.role);
  search_.on_in_sync(member);
}

// Nothing is held against its host yet.
void ReplicaSet::on_stepped_aside(Follower& follower, Time now) {
  const std::string reason = follower.is_writing() ? "its disk was late" : "its answers were late";
  context_.environment.note(fmt::format("{} steps aside: {}, by {} ms", describe(follower.member()), reason,
                                        follower.overdue_after / 1ms));
  follower.is_overdue = false;
  follower.lateness.on_stepped_aside();
  follower.lag.begin_brief(reason, now);
}

void ReplicaSet::on_left(Follower& follower, const std::optional<Failure>& failure, Time now) {
  const Member& member = follower.member();
  const std::string reason(failure ? failure->reason : "replaced");
  if (context_.record().has_laggard(member.id)) {
    context_.environment.note(fmt::format("{} lags: {}", describe(member), reason));
    follower.lag.begin(reason, now);
  } else {
    context_.environment.note(fmt::format("dropped {}: {}", describe(member), reason));
    if (failure) losses_[member.role] = fmt::format("{} was dropped: {}", member.host, reason);
  }
  if (!failure || failed_before_this_term(follower)) return;
  // A lost copy says little of this host's disk, which is the best place for the next.
  if (followers_.is_elsewhere(follower) || failure->kind == Failure::Kind::kLate)
    search_.on_failed(member, now);
}

void ReplicaSet::tick(bool may_swap, Time now) {
  if (context_.record().dispute.open) search_.cancel_replacement();
  drop_witness_beside_another(followers_, now);
  take_answers(now);
  end_stale_evictions(now);
  leave_slow_hosts(now);
  laggard_is_ready_ = false;
  for (Follower& follower : followers_) {
    if (follower.is_lagging()) advance_laggard(follower, now);
  }
  sift(recruits_, [&](Recruit& one) { return advance(one, now); });
  if (may_swap) membership_.tick(now);
  if (context_.keeper.unsettled() || now < makes_way_until_) return;
  if (!late_copies_.is_moving()) unfit_copies_.tick(is_resyncing(), now);
  late_copies_.tick(now);
  if (repair_.unfilled() == nullptr) seek_recruit(now);
}

void ReplicaSet::reassure_recruit(const Heartbeat& heartbeat) {
  const Recruit* recruit = repair_.unfilled();
  if (recruit == nullptr || recruit->started) return;
  context_.network.connect(recruit->member);
  context_.network.send(recruit->member.id, Lane::kControl, heartbeat);
}

// Of the named replicas and the recruits that are filled. Nobody is awaited back while replies wait.
Cover ReplicaSet::cover(Time now, CopyId without) const {
  const Recruit* unfilled = repair_.unfilled();
  Cover strict(context_.record(), context_.environment.shared_disks());
  second_disk_.describe_to(strict, now);
  Cover patient = strict;
  for (const Role role : {Role::kStandby, Role::kWitness}) {
    for (const Follower& one : followers_) {
      const Member& member = one.member();
      if (member.role != role || member.id == without) continue;
      if (unfilled != nullptr && member.id == unfilled->member.id) continue;
      const bool is_well = followers_.is_well(one, now);
      const bool stays = !membership_.gives_way(one) && (!one.is_lagging() || one.lag.keeps_its_place(now));
      strict.add(member, is_well, stays && is_well);
      patient.add(member, is_well, stays && (is_well || is_awaited_back(one, now)));
    }
  }
  return strict.lets_output_flow() ? patient : strict;
}

bool ReplicaSet::is_awaited_back(const Follower& follower, Time now) const {
  const bool restarts = follower.may_be_restarting() && follower.lag.age(now) < kAwaitRestartFor;
  return follower.is_named() && (restarts || !follower.is_down()) && !followers_.is_lost(follower, now);
}

// Replies wait for it anyway, and a second witness is wanted even if it recovers. So that is sought early.
CopyId ReplicaSet::faltering_last_disk(Time now) const {
  const Record& record = context_.record();
  if (std::ranges::count(record.replicas, Role::kWitness, &Member::role) != 1) return 0;
  const Follower* last = followers_.recorded(Role::kWitness);
  return last != nullptr && last->has_reconciled() && last->failure(now, kDoubtLastDiskAfter)
             ? last->member().id
             : 0;
}

void ReplicaSet::seek_recruit(Time now) {
  Cover current = cover(now, faltering_last_disk(now));
  if (!recruits_.empty() && current.lets_output_flow()) return;  // they are about to join
  for (const Follower& one : followers_) {
    if (followers_.is_elsewhere(one) || one.member().role != Role::kWitness) continue;
    current.uses_own_disk |= !one.is_down();  // if it stalls, so would a new one
    if (one.is_down() && !followers_.is_lost(one, now)) search_.on_own_disk_late();
  }
  while (search_.is_due(current, now)) {
    std::vector<Member> taken;
    std::vector<std::string> failing;
    for (const Follower& one : followers_) {
      if (one.has_lost_copy()) continue;  // its host answers, and may be the only one for a new copy
      const bool lags_there = one.is_lagging() && !one.is_down() && !one.is_silent(now, kDropRecruitAfter);
      const bool has_failed = followers_.failure(one, now).has_value();
      if (lags_there || !has_failed) taken.push_back(one.member());
      if (has_failed && !failed_before_this_term(one)) failing.push_back(one.member().host);
    }
    search_.begin(current, taken, failing, now);
  }
}

void ReplicaSet::take_answers(Time now) {
  const std::optional<Result<>> result = std::exchange(repair_.resynced, std::nullopt);
  if (Recruit* recruit = repair_.unfilled(); result && recruit != nullptr) {
    if (*result) {
      recruit->filled = now;
    } else {
      if (recruit->member.host != context_.self.host) resync_failed_at_ = now;
      drop(*recruit, result->error().message, now);
      recruits_.pop_back();
    }
  }
  const std::optional<Result<Member>> placed = std::exchange(repair_.placed, std::nullopt);
  if (const std::optional<Member> found = placed ? search_.on_placed(*placed, now) : std::nullopt) {
    Cover with_it = cover(now);
    with_it.add(*found);
    recruits_.push_back({*found, now, with_it.lets_output_flow()});
  }
}

// A slow replica gives way, and lags once another host has taken its successor (L6).
void ReplicaSet::leave_slow_hosts(Time now) {
  for (Follower& one : followers_) {
    one.has_successor = false;
    if (!one.stays_slow()) continue;
    one.has_successor = std::ranges::any_of(recruits_, [&](const Recruit& recruit) {
      return recruit.started && recruit.member.role == one.member().role;
    });
    // Any host is better than one that hardly runs.
    if (!one.hardly_runs(now) && search_.on_slow(one.member().host, now))
      context_.environment.note(describe(one.member()) +
                                " is short of CPU, and moves if another host has room");
  }
}

// One that rejoined between two stalls would cost a pause and two swaps for each.
bool ReplicaSet::runs_steadily(const Follower& laggard, Time now) const {
  return !laggard.hardly_runs(now) && (!laggard.may_stall_again(now) || is_at_a_loss());
}

// It needs no probation if replies wait for it. One that falters before its swap just goes on lagging.
void ReplicaSet::advance_laggard(Follower& laggard, Time now) {
  const bool is_well = followers_.is_well(laggard, now);
  if (!is_well && laggard.lag.is_brief()) on_left(laggard, followers_.failure(laggard, now), now);
  if (laggard.is_overdue) {
    laggard.barrier = 0;
    laggard.lateness.on_stepped_aside();
    laggard.lag.lapse();
  }
  // Catching up from a long stall makes any link look short for a moment.
  if (laggard.lag.is_brief() ? laggard.has_short_link(now) : laggard.has_slow_link())
    laggard.lag.on_short_link();
  if (is_well) laggard.lag.on_seen_well(now);
  laggard.lag.tick(is_well && runs_steadily(laggard, now), laggard.held(), laggard.allowance().drain_rate(),
                   log_, now);
  // A stall leaves a backlog, for which a replica shuts its window.
  const bool is_fit =
      is_well && (laggard.takes_entries() || laggard.lag.gains_nothing() || !followers_.can_release(now));
  if (!is_fit && !laggard.proposed) laggard.barrier = 0;
  if (!is_fit || laggard.barrier != 0 || !laggard.answers(now)) return;
  if (!laggard.has_caught_up(log_)) {
    // Epochs may be too large to throttle. Only a replica that is awaited, or a recruit, holds those back.
    if (!laggard.lag.gains_nothing()) return;
    if (log_.bytes_between(laggard.held(), log_.retired()) > kMaxLogBytes)
      return laggard.give_up("it does not catch up");
  }
  const bool is_due = followers_.can_release(now) ? laggard.lag.has_served_probation(laggard.held(), now)
                                                  : cover(now).lets_output_flow();
  if (!is_due || context_.keeper.is_failing()) return;
  laggard_is_ready_ = true;
  if (log_.last().ends_epoch != 0) laggard.barrier = log_.last().index + 1;
}

bool ReplicaSet::advance(Recruit& recruit, Time now) {
  Follower* follower = followers_.find(recruit.member.id);
  if (follower != nullptr) {
    if (std::exchange(recruit.held, follower->held()) < follower->held() || follower->within_lease(now))
      recruit.answered = now;
    if (follower->proposed) return true;
    if (const std::optional<Failure> failure = followers_.failure(*follower, now)) {
      drop(recruit, failure->reason, now);
      return false;
    }
  }
  if (const std::string reason = why_needless(recruit, now); !reason.empty()) {
    context_.environment.note(fmt::format("gave up the resync of {}: {}", describe(recruit.member), reason));
    dismiss(recruit);
    return false;
  }
  if (log_.last().ends_epoch == 0) return true;
  if (follower == nullptr) {
    start(recruit, now);
  } else if (follower->barrier == 0 && is_ready(recruit, *follower, now)) {
    follower->barrier = log_.last().index + 1;
  }
  return true;
}

const Follower* ReplicaSet::old_copy_beside(const Recruit& recruit, Time now) const {
  const auto found = std::ranges::find_if(followers_, [&](const Follower& one) {
    return one.member().host == recruit.member.host && one.member().role == recruit.member.role &&
           one.is_lagging() && !followers_.is_lost(one, now);
  });
  return found == followers_.end() ? nullptr : &*found;
}

void ReplicaSet::start(Recruit& recruit, Time now) {
  if (now - recruit.placed < kAwaitOldCopyFor && old_copy_beside(recruit, now) != nullptr) return;
  recruit.started = true;
  recruit.held = log_.last().index;
  recruit.answered = now;
  followers_.add(recruit.member, recruit.held, now);
  context_.environment.note("resyncing a new " + describe(recruit.member));
  context_.environment.start_resync(recruit.member, {log_.last(), streams_});
}

bool ReplicaSet::is_ready(const Recruit& recruit, const Follower& follower, Time now) const {
  if (!recruit.filled || !follower.within_lease(now) || !cover(now).lets_output_flow()) return false;
  if (!late_copies_.may_join(recruit.member)) return false;
  const Follower* holder =
      recruit.member.role == Role::kStandby ? followers_.recorded(Role::kStandby) : nullptr;
  if (holder != nullptr && holder->ready() && holder->within_lease(now) && !follower.ready()) return false;
  return follower.held() + kCaughtUpWithin >= log_.last().index || now - *recruit.filled >= kCatchUpLimit;
}

// The replica that it would replace may have been only behind a queue, and a resync would add to that. One
// that falters again is replaced after all.
std::string ReplicaSet::why_needless(const Recruit& recruit, Time now) {
  if (context_.keeper.unsettled()) return "";
  const Member& member = recruit.member;
  const Follower* old = recruit.started ? nullptr : old_copy_beside(recruit, now);
  if (old != nullptr && followers_.is_well(*old, now)) return "the old one is back";
  if (member.role == Role::kWitness && faltering_last_disk(now) != 0) return "";
  Cover others = cover(now, member.id);
  const bool is_disputed = context_.record().dispute.open;
  if (others.has_place_for(member)) {
    others.add(member);
    if (recruit.filled || !recruit.is_enough || others.lets_output_flow()) return "";
    return others.has_enough_disks() ? "a replica on another host is needed first" : "a disk is needed first";
  }
  if (member.role == Role::kWitness && others.lacks_witness()) return "the other witness is on that disk";
  if (others.is_better_second(member)) {
    if (is_disputed) return "the copies differ";
    return others.has_vacancy() ? "another replica is needed first" : "";
  }
  Time& spare_again = spare_again_[member.role];
  const bool is_no_worse = member.role == Role::kStandby || others.is_far(member);
  if (recruit.placed < spare_again && is_no_worse && !is_disputed) return "";
  if (recruit.started) spare_again = now + kDismissalInterval;
  return "the old one is well again";
}

void ReplicaSet::drop(const Recruit& recruit, std::string_view reason, Time now) {
  std::string obstacle = fmt::format("the resync of {} failed: {}", describe(recruit.member), reason);
  context_.environment.note(obstacle);
  search_.on_resync_failed(recruit.member, std::move(obstacle), now);
  dismiss(recruit);
}

void ReplicaSet::dismiss(const Recruit& recruit) {
  if (&recruit == &recruits_.back()) {
    context_.environment.cancel_resync();
    repair_.resynced.reset();
  }
  followers_.remove(recruit.member.id);
}

// It takes two hosts to show that. If a lone replica's own path had the hole, its successor would give way
// too.
bool ReplicaSet::sends_into_a_hole(Time now) const {
  int starved = 0;
  bool has_failed_resync = false;
  for (const Follower& one : followers_) {
    if (!one.recorded || !followers_.is_elsewhere(one)) continue;
    if (!followers_.failure(one, now)) return false;
    if (!one.gets_no_entry(log_, now)) continue;
    ++starved;
    has_failed_resync |= resync_failed_at_ > one.progressed();
  }
  return starved + (has_failed_resync ? 1 : 0) >= 2;
}

bool ReplicaSet::wants_fresh_epoch() const {
  return std::ranges::any_of(followers_,
                             [&](const Follower& one) { return one.barrier > log_.last().index; });
}

bool ReplicaSet::awaits_epoch_end() const {
  return laggard_is_ready_ ||
         std::ranges::any_of(recruits_, [](const Recruit& one) { return !one.started || one.filled; });
}

std::string ReplicaSet::describe_repair() const {
  const std::string obstacle = search_.obstacle();
  if (!recruits_.empty() && obstacle.empty()) return "; resyncing " + describe(recruits_.back().member);
  return obstacle.empty() ? "" : "; " + obstacle;
}

std::string ReplicaSet::describe_loss(Role role) const {
  const auto loss = losses_.find(role);
  return loss == losses_.end() ? "" : " (" + loss->second + ")";
}

}  // namespace ccr::protocol
