#include "protocol/replication/release.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

ptrdiff_t count_witnesses(const Record& record) {
  return std::ranges::count(record.replicas, Role::kWitness, &Member::role);
}

}  // namespace

// A swap for the next term is a Succession's, whose heirs hold all that the frozen guest has done.
template <typename Condition>
bool Release::holds_for_all_records(const Condition& condition) const {
  const auto is_met = [&](const Record& one) { return one.term != term_ || condition(one); };
  return condition(context_.record()) && std::ranges::all_of(context_.keeper.proposals(), is_met);
}

Time Release::tick(Time now) {
  const Index held = std::min(held_by_all().value_or(0), limit_);
  for (; !epoch_ends_.empty() && epoch_ends_.front() <= held; epoch_ends_.pop_front())
    acknowledged_ = epoch_ends_.front();
  return notes_.tick(acknowledged_, proven() < acknowledged_, now);
}

const Follower* Release::restarted_witness() const { return restarted_witness(context_.record()); }

const Follower* Release::restarted_witness(const Record& record) const {
  for (const Member& replica : record.replicas) {
    const Follower* one = replica.role == Role::kWitness ? followers_.find(replica.id) : nullptr;
    if (one != nullptr && one->member().boot != replica.boot) return one;
  }
  return nullptr;
}

std::optional<Index> Release::held_by_all() const {
  const auto backs_replies = [&](const Record& record) {
    const auto is_elsewhere = [&](const Member& one) { return one.host != context_.self.host; };
    const auto is_outside_disk = [&](const Member& one) {
      return one.role == Role::kWitness &&
             context_.environment.shared_disks().are_in_two_racks(one.host, context_.self.host);
    };
    if (record.spec.survives_rack && std::ranges::none_of(record.replicas, is_outside_disk))
      return false;  // W7
    // A bridge of 0.4.0 may be handed back for as long as a record names it.
    return !record.bridge && count_witnesses(record) > 0 &&
           std::ranges::any_of(record.replicas, is_elsewhere) && restarted_witness(record) == nullptr;
  };
  if (!holds_for_all_records(backs_replies)) return std::nullopt;
  Index held = second_disk_.cleared();
  for (const Follower& follower : followers_) {
    if (follower.awaited()) held = std::min(held, follower.held());
  }
  return held;
}

// Up to here a restore would notice that one disk has gone back: by the other disk, the floor or a note.
Index Release::proven() const {
  Index proven = acknowledged_;
  holds_for_all_records([&](const Record& record) {
    if (count_witnesses(record) < 2)
      proven =
          std::min(proven, std::max(notes_.noted(), record.floor.term == term_ ? record.floor.index : 0));
    return true;
  });
  return proven;
}

// The entries of an epoch that has not ended release no output, and so need no note.
std::optional<Index> Release::releasable(Time now) const {
  const auto has_lapsed = [&](const Follower& one) { return one.awaited() && !one.within_lease(now); };
  const std::optional<Index> held = held_by_all();
  if (!held || std::ranges::any_of(followers_, has_lapsed)) return std::nullopt;
  if (const Index through = proven(); through < acknowledged_) return std::min(*held, through);
  return epoch_ends_.empty() ? *held : std::min(*held, epoch_ends_.front() - 1);
}

void Release::check_release(Index index, Time now) const {
  CCR_CHECK(context_.record().term == term_ && context_.record().primary.id == context_.self.id);  // R6
  CCR_CHECK(index <= log_.last().index && index <= second_disk_.cleared());                        // W6
  holds_for_all_records([&](const Record& record) {
    bool is_on_disk = false;
    bool is_on_another_host = false;
    for (const Member& replica : record.replicas) {
      const Follower* one = followers_.find(replica.id);
      CCR_CHECK(one != nullptr && one->held() >= index);  // R2
      CCR_CHECK(now < one->lease_end());                  // R6
      is_on_disk |= replica.role == Role::kWitness;
      is_on_another_host |= replica.host != context_.self.host;
    }
    CCR_CHECK(is_on_disk && is_on_another_host);  // R12 and R2
    return true;
  });
}

std::optional<Mark> Release::floor(Index held) const {
  const auto later = std::ranges::upper_bound(epoch_ends_, std::min(held, limit_));
  const Index index = later == epoch_ends_.begin() ? acknowledged_ : *std::prev(later);
  return index == 0 || index > held ? std::nullopt : std::optional(Mark{term_, index});
}

// Replicas keep what is unreleased, so the primary does too: its full log then stops the guest for all of
// them. But a replica joins only at the end of an epoch, and may be what a release waits for.
Index Release::needed_after(Index released, bool is_repairing, Time now) const {
  const bool make_way = is_repairing && log_.bytes() >= kMaxLogBytes && !followers_.can_release(now);
  Index needed = make_way ? log_.last().index : released;
  for (const Follower& follower : followers_) {
    if (follower.is_lagging() && !follower.awaited()) continue;
    if (!make_way || !followers_.failure(follower, now)) needed = std::min(needed, follower.held());
  }
  return needed;
}

bool Release::is_stuck(Time now) const {
  const auto is_heard = [&](const Follower& one) {
    return followers_.is_elsewhere(one) && !one.is_silent(now, kDeafAfter);
  };
  const auto has_failed = [&](const Follower& one) { return one.awaited() && followers_.failure(one, now); };
  const bool lacks_etcd = context_.keeper.is_cut_off(now) &&
                          (std::ranges::any_of(followers_, has_failed) || restarted_witness() != nullptr);
  const bool lacks_arbiter = lacks_etcd || notes_.wait(now) >= kStuckAfter;
  return std::ranges::none_of(followers_, is_heard) || (lacks_arbiter && !followers_.is_behind_queue(now));
}

}  // namespace ccr::protocol
