#include "protocol/replication/membership.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kFloorInterval = 60s;
constexpr uint64_t kFloorSpreadMs = 5000;  // so that primaries which began together do not swap together

bool is_witness(const Follower* one) { return one->member().role == Role::kWitness; }

}  // namespace

Membership::Membership(const Context& context, Followers& followers, const Release& release,
                       const SecondDisk& second_disk, const HostSearch& search, Time now)
    : context_(context),
      followers_(followers),
      release_(release),
      second_disk_(second_disk),
      search_(search),
      proposed_(now) {}

bool Membership::gives_way(const Follower& follower) const {
  return search_.replaces(follower.member().id) || follower.readiness() == Readiness::kDiskFull ||
         ((follower.stays_slow() || follower.has_lost_address()) && !context_.record().dispute.open);
}

// Failed replicas stay in sync, and hold output, until the rest have a witness and a copy on another host.
void Membership::tick(Time now) {
  read_ahead(now);
  const auto may_change = [&](const Follower& one) { return !stays(one, now); };
  const Record& record = context_.record();
  const bool wants_renewal = context_.keeper.wants_renewal();
  const bool is_stale =
      wants_renewal || record.bridge || release_.restarted_witness() != nullptr || floor_is_due(now);
  if ((!is_stale && std::ranges::none_of(followers_, may_change)) || !context_.keeper.can_propose(now))
    return;

  Set set;
  for (Follower& follower : followers_) {
    if (stays(follower, now)) set.push_back(&follower);
  }
  const bool one_leaves = set.size() < record.replicas.size();
  const bool one_joins = admit_joiners(set, now);
  const bool is_due =
      is_stale || one_leaves || one_joins || laggards_beside(set, now).size() != record.lagging.size();
  const bool will_do = cover_of(set).lets_output_flow() && (!one_leaves || can_lean_on(set, now));
  if (is_due && will_do && propose(std::move(set), now)) return;

  // The notaries need not wait for that. Every replica that is in sync has held this floor.
  const std::optional<Mark> floor = release_.floor(release_.acknowledged());
  if (wants_renewal && floor && !followers_.can_release(now))
    context_.keeper.propose_with_floor(record, *floor, now);
}

bool Membership::stays(const Follower& follower, Time now) const {
  return follower.recorded && !follower.is_overdue && follower.evicted_for.empty() &&
         !followers_.failure(follower, now) && !holds_up_its_successor(follower, now);
}

// A witness joins once all that stay hold a fresh epoch, which a last disk that has stalled never would.
bool Membership::holds_up_its_successor(const Follower& follower, Time now) const {
  const auto is_joining_disk = [](const Follower& one) {
    return !one.recorded && one.barrier != 0 && is_witness(&one);
  };
  return is_witness(&follower) && std::ranges::any_of(followers_, is_joining_disk) &&
         context_.record().witnesses().size() == 1 && follower.failure(now, kDoubtLastDiskAfter);
}

Cover Membership::cover_of(const Set& set) const {
  Cover cover(context_.record(), context_.environment.shared_disks());
  for (const bool witnesses : {false, true}) {
    for (const Follower* one : set) {
      if (is_witness(one) == witnesses) cover.add(one->member());
    }
  }
  return cover;
}

// They join once the whole new set holds a fresh epoch. A recruit could not log what came before (W6).
bool Membership::admit_joiners(Set& set, Time now) {
  Set joined = set;
  Index fresh = 0;
  for (Follower& one : followers_) {
    if (one.recorded || one.barrier == 0 || one.held() < one.barrier || followers_.failure(one, now))
      continue;
    admit(one, joined);
    fresh = std::max(fresh, one.barrier);
  }
  const auto holds_fresh_epoch = [&](const Follower* one) {
    return one->held() >= fresh && one->answers(now);
  };
  if (fresh == 0 || !std::ranges::all_of(joined, holds_fresh_epoch)) return false;
  if (second_disk_.cleared_by(joined, now) < fresh) return false;
  set = std::move(joined);
  return true;
}

// It takes the place of its predecessor: the witness on its disk, or the one that the set can best do
// without.
void Membership::admit(Follower& joiner, Set& set) const {
  const SharedDisks& shared = context_.environment.shared_disks();
  std::erase_if(set, [&](const Follower* one) {
    return is_witness(one) == is_witness(&joiner) &&
           (!is_witness(one) || shared.count_as_one(one->member().host, joiner.member().host));
  });
  Set witnesses;
  std::ranges::copy_if(set, std::back_inserter(witnesses), is_witness);
  set.push_back(&joiner);
  if (!is_witness(&joiner) || witnesses.size() < kWitnesses) return;
  const auto merit_without = [&](Follower* one) {
    Set rest = set;
    std::erase(rest, one);
    const Cover cover = cover_of(rest);
    return std::tuple(cover.has_outside_disk, cover.witnesses, cover.has_far_witness, gives_way(*one),
                      cover.survives_rack ? cover.outside_witnesses == kWitnesses : cover.uses_own_disk,
                      search_.is_stand_in(one->member().host), one != followers_.recorded(Role::kWitness));
  };
  std::erase(set, *std::ranges::max_element(witnesses, {}, merit_without));
}

// One that is only late lags, for as long as no other has its place.
std::vector<Member> Membership::laggards_beside(const Set& set, Time now) const {
  std::vector<Member> laggards;
  const Cover cover = cover_of(set);
  for (const Follower& one : followers_) {
    const auto is_same_place = [&](const Follower* other) {
      return other->member().role == one.member().role && other->member().host == one.member().host;
    };
    if (one.is_named() && one.evicted_for.empty() && !followers_.is_lost(one, now) &&
        cover.has_place_for(one.member()) && std::ranges::none_of(set, is_same_place)) {
      laggards.push_back(one.member());
    }
  }
  return laggards;
}

// A witness whose disk has just stalled still answers, but is nothing to lean on. And if two replicas were
// silent, they had one cause, and the second may be only a moment behind the first.
bool Membership::can_lean_on(const Set& set, Time now) const {
  Set sound;
  std::ranges::copy_if(set, std::back_inserter(sound), [&](const Follower* one) {
    return one->answers(now) && now - one->progressed() < kHeartbeatInterval &&
           !(one->recorded && one->has_just_returned(now));
  });
  return cover_of(sound).lets_output_flow();
}

// A primary that has gone deaf to etcd must not leave out a replica that could succeed it. So it reads the
// record when one falters, and has the answer by the time that this one is late.
void Membership::read_ahead(Time now) {
  const auto falters = [&](const Follower& one) {
    return could_succeed(one) && (one.failure(now, kDropReplicaAfter / 2) || one.hardly_runs(now));
  };
  if (std::ranges::none_of(followers_, falters)) return faltering_since_.reset();
  if (faltering_since_) return;
  faltering_since_ = now;
  context_.keeper.refresh();
}

bool Membership::could_succeed(const Follower& follower) const {
  return follower.recorded && followers_.is_elsewhere(follower) && !follower.is_down();
}

bool Membership::has_read_ahead(const Set& set) const {
  const auto is_left_out = [&](const Follower& one) {
    return could_succeed(one) && std::ranges::count(set, &one) == 0;
  };
  return !faltering_since_ || context_.keeper.read_since(*faltering_since_) ||
         std::ranges::none_of(followers_, is_left_out);
}

// By the floor, etcd shows a rollback of all hosts.
bool Membership::floor_is_due(Time now) const {
  const Record& record = context_.record();
  return now - proposed_ >= kFloorInterval - static_cast<int64_t>(context_.self.id % kFloorSpreadMs) * 1ms &&
         record.floor < Mark{record.term, release_.acknowledged()};
}

bool Membership::propose(Set set, Time now) {
  const Index held = (*std::ranges::min_element(set, {}, &Follower::held))->held();
  const std::optional<Mark> floor = release_.floor(std::min(held, second_disk_.cleared_by(set, now)));
  if (!floor || !has_read_ahead(set)) return false;
  if (*floor < context_.record().floor) return false;  // a swap has passed a slow joiner by
  // After a takeover, only its place in the list shows which witness is the far one.
  const Cover cover = cover_of(set);
  std::ranges::sort(set, {}, [&](const Follower* one) {
    return std::tuple(is_witness(one), !cover.is_far(one->member()), search_.is_stand_in(one->member().host),
                      one != followers_.recorded(Role::kWitness), one == &followers_.back(),
                      one->member().id);
  });
  Record record = context_.record();
  record.lagging = laggards_beside(set, now);
  record.replicas.clear();
  for (Follower* follower : set) {
    follower->proposed = true;
    record.replicas.push_back(follower->member());
  }
  record.bridge.reset();  // a witness and another host hold all that it does
  record.settled = true;
  for (Follower& one : followers_)
    one.leaving |= one.recorded && !record.has_replica(one.member().id) && cover.has_place_for(one.member());
  proposed_ = now;
  context_.keeper.propose_with_floor(std::move(record), *floor, now);
  return true;
}

}  // namespace ccr::protocol
