#include "protocol/replica_set.h"

#include <algorithm>

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kCatchUpLimit = 2s;
constexpr Duration kDismissalInterval = 10s;
constexpr Duration kLongestLag = 300ms;
constexpr Index kCaughtUpWithin = 8;  // entries

std::string describe(const Member& member) { return fmt::format("{} {}", name_of(member.role), member.host); }

std::string_view describe(Readiness lack) {
  if (lack == Readiness::kNoEtcd)
    return "cannot use etcd: a failover would wait for the witness, or for etcd";
  if (lack == Readiness::kNoWitness) return "cannot reach the witness: a failover would be slow";
  if (lack == Readiness::kStalling) return "has been stalling: a failover would be slow";
  return "is not ready to run: a failover would be slow";
}

}  // namespace

ReplicaSet::ReplicaSet(const Context& context, BridgeKeeper& bridge, const Log& log, const Streams& streams,
                       Time now)
    : context_(context), bridge_(bridge), log_(log), streams_(streams), first_index_(log.last().index + 1) {
  for (const Member& replica : context_.record().replicas) {
    followers_.emplace_back(context_.network, replica, 0, now).recorded = true;
  }
}

Follower* ReplicaSet::find(CopyId id) {
  const auto found = std::ranges::find(followers_, id, [](const Follower& one) { return one.member().id; });
  return found == followers_.end() ? nullptr : &*found;
}

const Follower* ReplicaSet::recorded(Role role) const {
  const auto found = std::ranges::find_if(followers_, [&](const Follower& follower) {
    return follower.recorded && follower.member().role == role;
  });
  return found == followers_.end() ? nullptr : &*found;
}

void ReplicaSet::remove(CopyId id) {
  context_.network.disconnect(id);
  followers_.remove_if([&](const Follower& follower) { return follower.member().id == id; });
}

void ReplicaSet::close() {
  if (recruit_) context_.environment.cancel_resync();
  recruit_.reset();
  while (!followers_.empty()) remove(followers_.front().member().id);
}

std::string ReplicaSet::failure(const Follower& follower, Time now) const {
  const bool delays_guest =
      follower.awaited() || log_.bytes_between(follower.held(), log_.last().index) >= kMaxLogBytes;
  std::string reason = follower.failure(now, delays_guest ? kDropReplicaAfter : kDropRecruitAfter);
  return reason.empty() && can_spare_stalling(follower, now) ? "its host keeps stalling" : reason;
}

// It is slow but not lost, so it goes only if a swap is possible and another replica backs replies.
bool ReplicaSet::can_spare_stalling(const Follower& follower, Time now) const {
  return follower.awaited() && follower.keeps_stalling(now) && !context_.keeper.is_cut_off(now) &&
         std::ranges::any_of(followers_, [&](const Follower& one) {
           return one.awaited() && is_elsewhere(one) && !one.has_stalled(now) &&
                  one.failure(now, kDropReplicaAfter).empty();
         });
}

void ReplicaSet::follow_record(Time now) {
  if (context_.keeper.unsettled()) return;
  std::vector<CopyId> removed;
  for (Follower& follower : followers_) {
    const Member& member = follower.member();
    std::string reason = failure(follower, now);  // judged while it is still awaited
    if (reason.empty() && follower.leaving) reason = "it fell behind for too long";
    const bool was_recorded = std::exchange(follower.recorded, context_.record().has_replica(member.id));
    follower.proposed = follower.leaving = false;
    if (follower.recorded && !was_recorded) {
      context_.environment.note(describe(member) + " is in sync");
      follower.barrier = 0;
      recruit_.reset();
      losses_.erase(member.role);
      search_.on_recorded(member.role);
    } else if (was_recorded && !follower.recorded) {
      context_.environment.note(
          fmt::format("dropped {}: {}", describe(member), reason.empty() ? "replaced" : reason));
      if (!reason.empty()) {
        losses_[member.role] = fmt::format("{} was dropped: {}", member.host, reason);
        search_.shun(member.host, now);
      }
      removed.push_back(member.id);
    }
  }
  for (const CopyId id : removed) remove(id);
  if (!removed.empty()) failure_noticed_.reset();
}

bool ReplicaSet::is_well(Role role, Time now) const {
  const Follower* holder = recorded(role);
  return holder != nullptr && failure(*holder, now).empty();
}

// The bridge opens before the log can drop an entry that the witness lacks, and stays while that is so.
void ReplicaSet::tend_bridge(Time now) {
  const Follower* witness = recorded(Role::kWitness);
  const bool falters = witness != nullptr && (!witness->failure(now, kOpenBridgeAfter).empty() ||
                                              can_spare_stalling(*witness, now));
  if (bridge_.bridge() && !bridge_.is_named() && !context_.keeper.unsettled()) {
    const bool follows_it = witness != nullptr && witness->member() == bridge_.bridge()->witness;
    if (!follows_it || (!falters && witness->held() >= log_.base().index)) bridge_.close(BridgeEnd::kDiscard);
  }
  if (falters && !bridge_.bridge()) bridge_.open(witness->member(), witness->held(), log_, now);
}

// Like a replica, it is awaited before the record names it, and until its removal is recorded.
bool ReplicaSet::awaits_bridge() const {
  return bridge_.is_sound() || bridge_.is_named() || (bridge_.bridge() && context_.keeper.unsettled());
}

// An echo may take longer to come than a silent replica has, or a primary that hears nothing. If another
// replica answers, the queue can only be at the silent one's host.
void ReplicaSet::look_for_queue(Time now) {
  const auto answers = [&](const Follower& one) { return is_elsewhere(one) && one.within_lease(now); };
  const bool one_answers = std::ranges::any_of(followers_, answers);
  for (Follower& follower : followers_) {
    LinkGauge& gauge = follower.gauge();
    const std::string_view from = one_answers ? follower.member().host : std::string_view();
    if (follower.awaited() && !answers(follower) &&
        context_.environment.late_arrivals().explain(gauge.acknowledged(), now, from)) {
      gauge.on_queue_seen(now);
    } else if (one_answers) {
      gauge.on_other_answers();
    }
  }
}

void ReplicaSet::tick(bool may_swap, Time now) {
  look_for_queue(now);
  tend_bridge(now);
  if (recruit_) advance_recruit(now);
  if (may_swap && context_.keeper.can_propose(now)) change_record(now);
  if (!recruit_ && !context_.keeper.unsettled()) seek_recruit(now);
}

// A standby may be placed beside a witness that had failed, and then recovers. It is the witness that moves.
bool ReplicaSet::has_own_host(const Follower& follower) const {
  const Follower* standby = recorded(Role::kStandby);
  const bool beside_standby =
      standby != nullptr && standby != &follower && standby->member().host == follower.member().host;
  return is_elsewhere(follower) && !beside_standby;
}

Cover ReplicaSet::cover(Time now) const {
  const auto holder = [&](Role role) {
    const bool well = is_well(role, now);
    return Cover::Holder{well, !well || !has_own_host(*recorded(role))};
  };
  return {holder(Role::kStandby), holder(Role::kWitness), bridge_.is_sound(), bridge_.is_long(now)};
}

void ReplicaSet::seek_recruit(Time now) {
  const Cover current = cover(now);
  if (!search_.is_due(current, now)) return;
  std::vector<std::string> taken;
  std::vector<std::string> failing;
  for (const Follower& follower : followers_)
    (failure(follower, now).empty() ? taken : failing).push_back(follower.member().host);
  search_.begin(current, std::move(taken), failing, now);
}

void ReplicaSet::on_placed(const Result<Member>& member, Time now) {
  if (std::optional<Member> found = search_.on_placed(member, cover(now), now))
    recruit_ = Recruit{std::move(*found), now};
}

void ReplicaSet::on_resynced(CopyId target, const Result<>& result, Time now) {
  if (!recruit_ || recruit_->member.id != target) return;
  if (!result) return drop_recruit(result.error().message, now);
  recruit_->filled = now;
}

void ReplicaSet::advance_recruit(Time now) {
  const Position& last = log_.last();
  if (!recruit_->started) {
    if (last.ends_epoch == 0) return;
    recruit_->started = true;
    followers_.emplace_back(context_.network, recruit_->member, last.index, now);
    context_.environment.note("resyncing a new " + describe(recruit_->member));
    return context_.environment.start_resync(recruit_->member, {last, streams_});
  }
  Follower& follower = *find(recruit_->member.id);
  if (follower.proposed) return;
  if (const std::string reason = failure(follower, now); !reason.empty()) return drop_recruit(reason, now);
  if (!is_elsewhere(follower) && !context_.record().replicas.empty() && !is_well(Role::kStandby, now)) {
    return drop_recruit("a replica on another host is needed first", now);
  }
  if (is_superfluous(follower, now)) {
    context_.environment.note(
        fmt::format("gave up the resync of {}: the old one is well again", describe(follower.member())));
    spare_again_[follower.member().role] = now + kDismissalInterval;
    return dismiss_recruit();
  }
  if (!recruit_->filled || follower.barrier != 0 || last.ends_epoch == 0) return;

  const Follower* holder = follower.member().role == Role::kStandby ? recorded(Role::kStandby) : nullptr;
  if (holder != nullptr && holder->ready() && holder->within_lease(now) && !follower.ready()) return;
  const bool caught_up =
      follower.held() + kCaughtUpWithin >= last.index || now - *recruit_->filled >= kCatchUpLimit;
  if (caught_up && follower.within_lease(now)) follower.barrier = last.index + 1;
}

// The replica that it would replace was only behind a queue, and a resync would add to that. One that
// falters again is replaced after all.
bool ReplicaSet::is_superfluous(const Follower& recruit, Time now) const {
  const Role role = recruit.member().role;
  if (context_.keeper.unsettled() || search_.is_wanted(role, cover(now))) return false;
  const auto again = spare_again_.find(role);
  return recorded(role)->held() >= log_.base().index &&
         (again == spare_again_.end() || recruit_->placed >= again->second);
}

void ReplicaSet::drop_recruit(const std::string& reason, Time now) {
  std::string obstacle = fmt::format("the resync of {} failed: {}", describe(recruit_->member), reason);
  context_.environment.note(obstacle);
  search_.on_resync_failed(recruit_->member, std::move(obstacle), now);
  dismiss_recruit();
}

void ReplicaSet::dismiss_recruit() {
  context_.environment.cancel_resync();
  remove(std::exchange(recruit_, std::nullopt)->member.id);
}

bool ReplicaSet::wants_fresh_epoch() const {
  return std::ranges::any_of(followers_,
                             [&](const Follower& one) { return one.barrier > log_.last().index; });
}

// Proposes the replicas that are well, with a recruit in place of its predecessor once all of them hold the
// fresh epoch.
void ReplicaSet::change_record(Time now) {
  std::vector<Follower*> staying;
  Follower* joining = nullptr;
  bool one_failed = false;
  for (Follower& follower : followers_) {
    if (!follower.awaited()) continue;
    if (!failure(follower, now).empty()) {
      one_failed = true;
    } else if (follower.recorded) {
      staying.push_back(&follower);
    } else {
      joining = &follower;
    }
  }
  failure_noticed_ = one_failed ? std::optional(failure_noticed_.value_or(now)) : std::nullopt;
  const Record& record = context_.record();
  bool changes = staying.size() < record.replicas.size() || (record.bridge && !bridge_.is_sound());
  Index fresh = first_index_;
  if (joining != nullptr) {
    std::vector<Follower*> joined = staying;
    std::erase_if(joined, [&](const Follower* one) { return one->member().role == joining->member().role; });
    joined.push_back(joining);
    const auto holds_fresh_epoch = [&](const Follower* one) {
      return one->held() >= joining->barrier && one->within_lease(now);
    };
    if (std::ranges::all_of(joined, holds_fresh_epoch)) {
      staying = joined;
      fresh = joining->barrier;
      changes = true;
    }
  }
  // A witness whose disk has just stalled still answers, but is nothing to lean on.
  const auto backs_replies = [&](const Follower* one) {
    return is_elsewhere(*one) && one->within_lease(now) && now - one->progressed() < kHeartbeatInterval;
  };
  const bool only_adds = record.replicas.empty() && !staying.empty();
  if (!changes || (!only_adds && std::ranges::none_of(staying, backs_replies))) return;
  // A primary that has gone deaf to etcd must not drop the replica that could succeed it.
  if (failure_noticed_ && !context_.keeper.read_since(*failure_noticed_)) return context_.keeper.refresh();
  const auto is_witness = [](const Follower* one) { return one->member().role == Role::kWitness; };
  const bool bridged = bridge_.is_sound() && std::ranges::none_of(staying, is_witness);
  if (!bridged || bridge_.holds(fresh)) propose(staying, bridged, now);
}

void ReplicaSet::propose(const std::vector<Follower*>& staying, bool bridged, Time now) {
  Record record = context_.record();
  // An inherited bridge is all that other hosts hold, until one of them has a replica.
  if (std::ranges::any_of(staying, [&](const Follower* one) { return is_elsewhere(*one); }))
    record.bridge = bridged ? bridge_.bridge() : std::nullopt;
  record.replicas.clear();
  record.settled = true;
  for (Follower* follower : staying) {
    follower->proposed = true;
    record.replicas.push_back(follower->member());
  }
  for (Follower& follower : followers_) follower.leaving |= record.replica(follower.member().role) == nullptr;
  context_.keeper.propose(std::move(record), now);
}

std::optional<Index> ReplicaSet::releasable(Time now) const {
  if (inherits_bridge()) return std::nullopt;
  Index held = awaits_bridge() ? bridge_.held() : log_.last().index;
  bool backed = false;
  for (const Follower& follower : followers_) {
    if (!follower.awaited()) continue;
    if (!follower.within_lease(now)) return std::nullopt;
    held = std::min(held, follower.held());
    backed |= follower.recorded && is_elsewhere(follower);
  }
  return backed ? std::optional(held) : std::nullopt;
}

// Replicas keep what is unreleased, so the primary does too: its full log then stops the guest for all of
// them. But a resync needs the guest to run, and may be what a release waits for.
Index ReplicaSet::needed_after(Index released, Time now) const {
  const auto can_back_replies = [&](const Follower& one) {
    return one.awaited() && is_elsewhere(one) && failure(one, now).empty();
  };
  const bool make_way =
      recruit_ && log_.bytes() >= kMaxLogBytes && std::ranges::none_of(followers_, can_back_replies);
  Index needed = make_way ? log_.last().index : released;
  if (bridge_.is_sound()) needed = std::min(needed, bridge_.held());
  for (const Follower& follower : followers_) {
    // A recruit that the record may name by now may need a bridge next, from where it stopped.
    const bool may_have_joined = follower.proposed && !follower.recorded;
    if (!make_way || may_have_joined || failure(follower, now).empty())
      needed = std::min(needed, follower.held());
  }
  return needed;
}

bool ReplicaSet::all_answer(Time now) const {
  const auto is_silent = [&](const Follower& one) {
    return (one.recorded || one.proposed) && !one.within_lease(now);
  };
  return !context_.record().replicas.empty() && std::ranges::none_of(followers_, is_silent);
}

bool ReplicaSet::is_stuck(Time now) const {
  const auto is_silent = [&](const Follower& one) { return one.is_silent(now, kDeafAfter); };
  const auto has_failed = [&](const Follower& one) { return one.awaited() && !failure(one, now).empty(); };
  const bool needs_swap =
      std::ranges::any_of(followers_, has_failed) || (bridge_.has_failed() && awaits_bridge());
  const bool lacks_etcd = needs_swap && context_.keeper.is_cut_off(now) && !is_behind_queue(now);
  return std::ranges::all_of(followers_, is_silent) || lacks_etcd || is_stranded(now);
}

// A recruit that answers is no reason to hold off a standby that could take over long before it is filled.
// Nor is a witness on this host, which backs no reply.
bool ReplicaSet::hears_no_backer(Time now) const {
  return std::ranges::none_of(followers_, [&](const Follower& one) {
    return one.awaited() && is_elsewhere(one) && !one.is_silent(now, kDeafAfter);
  });
}

bool ReplicaSet::is_behind_queue(Time now) const {
  const auto is_clear = [&](const Follower& one) {
    return one.recorded && is_elsewhere(one) && !one.gauge().is_full(now) && !one.is_silent(now, kDeafAfter);
  };
  const auto is_queued = [&](const Follower& one) { return one.recorded && one.gauge().is_jammed(now); };
  return std::ranges::any_of(followers_, is_queued) && std::ranges::none_of(followers_, is_clear);
}

bool ReplicaSet::is_held_back(Time now) const {
  return std::ranges::any_of(followers_, [&](const Follower& one) {
    const LinkGauge& gauge = one.gauge();
    return one.awaited() &&
           (one.has_slow_link() || gauge.is_jammed(now) || gauge.overdue(now) >= kUsualDelay);
  });
}

bool ReplicaSet::is_stranded(Time now) const { return inherits_bridge() && context_.keeper.is_cut_off(now); }

std::string ReplicaSet::describe_repair() const {
  if (recruit_) return "; resyncing " + describe(recruit_->member);
  return search_.obstacle().empty() ? "" : "; " + search_.obstacle();
}

std::string ReplicaSet::describe_disks() const {
  if (recorded(Role::kWitness) != nullptr) return "";
  if (bridge_.is_named()) return "; a bridge on the primary's disk backs replies";
  const std::string& failure = bridge_.failure();
  return "; replies rest on memory alone, and a power loss would lose them" +
         (failure.empty() ? "" : " (the bridge failed: " + failure + ")");
}

std::string ReplicaSet::why_holding(Time now) const {
  for (const Follower& follower : followers_) {
    if (!follower.awaited()) continue;
    if (!follower.within_lease(now) || now - follower.progressed() >= kDropReplicaAfter / 2) {
      return "waiting for " + describe(follower.member()) +
             (context_.keeper.is_failing() ? ", and for etcd" : "") + describe_repair();
    }
  }
  if (!releasable(now)) return "no replica on another host is in sync" + describe_repair();
  return bridge_.has_failed() && bridge_.is_named() ? "dropping the bridge: " + bridge_.failure() : "";
}

std::string ReplicaSet::why_unprotected(Time now) const {
  const auto missing = [&](Role role, std::string_view cost) {
    const auto loss = losses_.find(role);
    return fmt::format("no {}{}: a failover would {}{}{}", name_of(role),
                       loss == losses_.end() ? "" : " (" + loss->second + ")", cost, describe_disks(),
                       describe_repair());
  };
  const auto protects = [&](const Follower* one) {
    return one != nullptr && !one->leaving && has_own_host(*one);
  };
  const Follower* standby = recorded(Role::kStandby);
  if (!protects(standby)) return missing(Role::kStandby, "pause while the witness's image is read");
  if (!protects(recorded(Role::kWitness))) {
    return missing(Role::kWitness, "hold replies until a new replica is filled");
  }
  if (standby->is_missed_by_gateway(now)) {
    return fmt::format("a gateway cannot reach {}: a failover would cut off its clients",
                       describe(standby->member()));
  }
  const Follower* witness = recorded(Role::kWitness);
  const bool witness_stalls = witness->readiness() == Readiness::kStalling;
  const Follower* unready = !standby->ready() ? standby : witness_stalls ? witness : nullptr;
  return unready == nullptr
             ? ""
             : fmt::format("{} {}", describe(unready->member()), describe(unready->readiness()));
}

std::string ReplicaSet::why_slow(Time now) const {
  const Follower* standby = recorded(Role::kStandby);
  // A successor releases nothing until the witness has all that the standby has.
  const auto lags = [&](const Follower& one) {
    const auto lacked = static_cast<double>(log_.bytes_between(one.held(), standby->held()));
    return one.gauge().is_full(now) && lacked > one.allowance().drain_rate() * to_seconds(kLongestLag);
  };
  for (const Follower* one : {standby, recorded(Role::kWitness)}) {
    if (one->gauge().grants_reprieve() || one->gauge().is_jammed(now) || one->has_slow_link() || lags(*one)) {
      return fmt::format("the link to {} is full: a failover would be slow", describe(one->member()));
    }
  }
  return "";
}

}  // namespace ccr::protocol
