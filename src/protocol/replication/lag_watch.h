// Finds the replica that alone keeps replies waiting, long before it counts as failed (L1). It only sets
// Follower::is_overdue: Membership makes the swap.
#pragma once

#include "protocol/replication/contention.h"
#include "protocol/replication/followers.h"

namespace ccr::protocol {

class LagWatch {
 public:
  LagWatch(const Context& context, Followers& followers, const Log& log)
      : context_(context), followers_(followers), log_(log) {}

  Time tick(bool may_step_aside, Time now);  // before ReplicaSet::tick
  Contention& contention() { return contention_; }

 private:
  void knock(Follower& follower, Time now) const;
  void run_race(Time now);
  void watch_disks(Time now);
  bool has_excuse(const Follower& follower, Time now) const;
  void follow(Follower& follower, Time now) const;
  Index held_by_others(const Follower& follower) const;
  bool could_do_without(const Follower& follower) const;
  bool do_others_keep_up(const Follower& follower, Time now) const;
  std::optional<Duration> time_for_etcd(Time now);

  Context context_;
  Followers& followers_;
  const Log& log_;
  Contention contention_;
  std::vector<Race::Runner> runners_;  // only for its room
  Time due_ = Time::max();
  std::optional<Time> asked_;  // etcd, in this wait
  std::optional<Duration> answered_in_;
};

}  // namespace ccr::protocol
