#include "protocol/replication/second_disk.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

bool is_witness(const Follower* one) { return one->member().role == Role::kWitness; }

// A recruit lacks the entries before its image.
bool can_log(const Follower& one) { return !is_witness(&one) && one.is_named() && !one.has_failed_stopgap(); }

}  // namespace

// A generation has no floor until its image is on two disks.
SecondDisk::SecondDisk(const Context& context, Followers& followers, Holding& holding,
                       const HostSearch& search)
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
  const Follower* witness = nullptr;
  const Follower* sound = nullptr;
  size_t witnesses = 0;
  size_t sound_ones = 0;
  for (Follower& one : followers_) {
    if (!one.recorded) continue;
    in_sync_.push_back(&one);
    if (!is_witness(&one)) continue;
    witness = &one;
    ++witnesses;
    if (one.leaving || one.is_overdue || one.is_too_slow(now) || one.failure(now, kDoubtLastDiskAfter))
      continue;
    sound = &one;
    ++sound_ones;
  }

  const Record& record = context_.record();
  if (record.floor.term == record.term) holding_.doubled = std::max(holding_.doubled, record.floor.index);
  const Index before = std::exchange(holding_.doubled, doubled_by(in_sync_, now));
  if (witnesses == 1 && holding_.doubled > before && !help_for(*witness, in_sync_, now).logged)
    has_gap_ = true;
  if (witnesses > 1 || sound_ones == 0) has_gap_ = false;  // the next witness may be on the disk that failed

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

bool SecondDisk::has_own_disk_failed(Time now) const {
  const Follower* home = home_witness();
  return stopgap_.has_failed(now) ||
         (home != nullptr && !home->is_down() && home->failure(now, kDoubtLastDiskAfter));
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

Index SecondDisk::doubled_by(const Set& set, Time now) const {
  const auto first = std::ranges::find_if(set, is_witness);
  if (first == set.end()) return holding_.doubled;
  Index elsewhere = 0;
  if (const auto second = std::find_if(first + 1, set.end(), is_witness); second != set.end()) {
    elsewhere = (*second)->held();
  } else {
    const Help help = help_for(**first, set, now);
    elsewhere = help.logged.value_or(help.is_excused ? UINT64_MAX : 0);
  }
  return std::max(holding_.doubled, std::min((*first)->held(), elsewhere));
}

void SecondDisk::describe_to(Cover& cover, Time now) const {
  cover.needs_stopgap = !is_excused() && !search_.finds_no_disk();
  if (stopgap_.can_go_on(holding_) || has_own_disk_failed(now)) cover.stopgap_hosts[0] = context_.self.host;
  for (const Follower& one : followers_) {
    if ((can_log(one) || one.has_failed_stopgap()) && followers_.is_well(one, now))
      cover.stopgap_hosts[1] = one.member().host;
  }
}

}  // namespace ccr::protocol
