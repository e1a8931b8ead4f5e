#include "protocol/replication/second_disk.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

bool is_witness(const Follower* one) { return one->member().role == Role::kWitness; }

}  // namespace

// A generation has no floor until its image is on two disks.
SecondDisk::SecondDisk(const Context& context, Followers& followers, Holding& holding, HostSearch& search)
    : context_(context),
      followers_(followers),
      holding_(holding),
      search_(search),
      stopgap_(context.environment, context.record().term) {
  const bool has_floor = context.record().floor != Mark();
  holding.doubled = has_floor ? std::min(holding.doubled, holding.log.last().index) : 0;
}

void SecondDisk::tick(Time now) {
  in_sync_.clear();
  const Follower* sound = nullptr;
  size_t sound_ones = 0;
  for (Follower& one : followers_) {
    if (!one.recorded) continue;
    in_sync_.push_back(&one);
    if (!is_witness(&one)) continue;
    if (one.leaving || one.is_overdue || one.is_too_slow(now) || one.failure(now, kDoubtLastDiskAfter))
      continue;
    sound = &one;
    ++sound_ones;
  }

  const bool has_failed_log =
      stopgap_.has_failed(now) || std::ranges::any_of(followers_, &Follower::has_failed_stopgap);
  if (std::exchange(had_failed_log_, has_failed_log) && !has_failed_log) search_.on_disk_mended();
  std::tie(holding_.doubled, cleared_) = reach_of(in_sync_, now);

  const Help help = sound_ones == 1 ? help_for(*sound, in_sync_, now) : Help{.is_excused = true};
  followers_.set_lacks_second_disk(!help.logged && !help.is_excused);
  asks_standby_ = false;
  if (sound_ones < 2 && !is_excused()) arrange_logs(sound, now);
}

// This host's disk goes first, since others share the standby's. But not if its own witness is the late one.
// With no sound witness both log, since the next may be on either's host.
void SecondDisk::arrange_logs(const Follower* witness, Time now) {
  witness_host_ = witness != nullptr ? witness->member().host : "";
  const bool standby_can = std::ranges::any_of(in_sync_, [&](const Follower* one) {
    return can_log(*one) && one->member().host != witness_host_ && !one->leaving &&
           !followers_.failure(*one, now);
  });
  const bool is_of_use_here = context_.self.host != witness_host_;
  asks_standby_ = witness == nullptr || !is_of_use_here || !can_log_here(now) ||
                  (standby_can && home_witness() != nullptr);
  if (witness == nullptr || (is_of_use_here && !(asks_standby_ && standby_can))) stopgap_.tick(holding_, now);
}

bool SecondDisk::asks(const Follower& follower) const {
  return asks_standby_ && !is_witness(&follower) && follower.member().host != witness_host_;
}

const Follower* SecondDisk::home_witness() const {
  const auto found = std::ranges::find_if(followers_, [&](const Follower& one) {
    return is_witness(&one) && one.is_named() && !followers_.is_elsewhere(one);
  });
  return found == followers_.end() ? nullptr : &*found;
}

// A recruit drops each entry at once.
bool SecondDisk::can_log(const Follower& follower) const {
  const bool joins_up =
      holding_.doubled != 0 && follower.dropped() <= std::max(holding_.doubled, follower.logged());
  return !is_witness(&follower) && follower.is_named() && joins_up && !follower.has_failed_stopgap();
}

// The witness there may show that the stall began before the log's write did.
bool SecondDisk::has_own_disk_failed(Time now) const {
  const Follower* home = stopgap_.has_stalled(now, kDoubtLastDiskAfter) ? home_witness() : nullptr;
  return stopgap_.has_failed(now) ||
         (home != nullptr && !home->is_down() && home->failure(now, kDropReplicaAfter));
}

SecondDisk::Help SecondDisk::help_for(const Follower& witness, const Set& set, Time now) const {
  if (is_excused()) return {.is_excused = true};
  const std::string& host = witness.member().host;
  Help help{.is_excused = search_.finds_no_disk()};
  if (context_.self.host != host) {
    if (can_log_here(now)) help.logged = stopgap_.reach(holding_);
    help.is_excused |= has_own_disk_failed(now);
  }
  for (const Follower& one : followers_) {
    if (one.member().host == host) continue;
    if (can_log(one) && std::ranges::count(set, &one) > 0)
      help.logged = std::max(help.logged.value_or(0), one.logged());
    help.is_excused |= one.has_failed_stopgap() && one.answers(now);
  }
  return help;
}

// Without notaries one witness counts for two, so that no reply waits while the second is filled.
std::pair<Index, Index> SecondDisk::reach_of(const Set& set, Time now) const {
  const auto first = std::ranges::find_if(set, is_witness);
  if (first == set.end()) return {holding_.doubled, holding_.doubled};
  const auto second = std::find_if(first + 1, set.end(), is_witness);
  const Help help = second != set.end() ? Help{(*second)->held()} : help_for(**first, set, now);
  const Index held = (*first)->held();
  const Index doubled =
      std::max(holding_.doubled, is_excused() ? held : std::min(held, help.logged.value_or(0)));
  return {doubled, help.is_excused && !help.logged ? std::max(doubled, held) : doubled};
}

Index SecondDisk::cleared_by(const Set& set, Time now) const { return reach_of(set, now).second; }

void SecondDisk::describe_to(Cover& cover, Time now) const {
  cover.needs_stopgap = !is_excused() && !search_.finds_no_disk();
  if (stopgap_.can_go_on(holding_) || has_own_disk_failed(now)) cover.stopgap_hosts[0] = context_.self.host;
  for (const Follower& one : followers_) {
    if ((can_log(one) || one.has_failed_stopgap()) && followers_.is_well(one, now))
      cover.stopgap_hosts[1] = one.member().host;
  }
}

}  // namespace ccr::protocol
