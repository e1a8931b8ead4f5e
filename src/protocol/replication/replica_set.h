// How a primary keeps its places filled: it finds and fills recruits, and lets them and its laggards join
// (R3, L4). Membership records the outcome.
#pragma once

#include "protocol/replication/late_copies.h"
#include "protocol/replication/membership.h"
#include "protocol/replication/repair.h"
#include "protocol/replication/unfit_copies.h"

namespace ccr::protocol {

struct Laggard {
  Member member;
  uint64_t bytes = 0;  // of entries that it lacks
  Duration age{};
  std::string reason;
};

class ReplicaSet {
 public:
  ReplicaSet(const Context& context, Followers& followers, const Release& release,
             const SecondDisk& second_disk, const Log& log, const Streams& streams, Repair& repair, Time now);

  Followers& followers() { return followers_; }
  const SecondDisk& second_disk() const { return second_disk_; }
  Follower* find(CopyId id) { return followers_.find(id); }
  std::vector<Laggard> laggards(Time now) const;
  uint64_t count_lags() const { return lags_; }  // that have begun in this term

  // With one on that host, or on any. `leaving` is any named replica, or 0 for Record::replica(role).
  Result<> replace(Role role, const std::string& host, CopyId leaving = 0);
  // Drops that standby with no successor, unless a reply may come to depend on it first (R15).
  Result<> evict(CopyId standby, const std::string& reason, Time now);
  // While no gateway reaches this host or the standby's, the witness must get its turn to restore (R4).
  void make_way_for_witness(Time now);
  void close();                 // the Repair goes on
  void take_answers(Time now);  // that the Repair has

  void follow_record(Time now);  // after each lookup
  void tick(bool may_swap, Time now);
  // An empty copy that hears nothing is discarded, and a recruit may wait long for the end of an epoch.
  void reassure_recruit(const Heartbeat& heartbeat);

  bool wants_fresh_epoch() const;
  bool is_resyncing() const { return !recruits_.empty(); }
  bool is_repairing() const { return is_resyncing() || laggard_is_ready_; }
  // A replica starts and joins only in a tick that finds the log at the end of an epoch.
  bool awaits_epoch_end() const;
  bool is_at_a_loss() const { return !is_resyncing() && !search_.obstacle().empty(); }
  bool has_no_fitter_host() const { return unfit_copies_.has_found_no_host(); }
  std::vector<std::string> late_hosts(Time now) const { return search_.late_hosts(now); }
  bool has_no_third_rack() const { return search_.cannot_move_out(); }
  // Its entries reach no other host, though small messages do. So the fault seems to be this host's.
  bool sends_into_a_hole(Time now) const;

  // Clauses for a status, which may be empty.
  std::string describe_repair() const;
  std::string describe_loss(Role role) const;

 private:
  using Recruit = Repair::Recruit;

  bool resume(const Recruit& recruit, Time now);
  void on_joined(Follower& follower, Time now);
  void on_stepped_aside(Follower& follower, Time now);
  void on_left(Follower& follower, const std::optional<Failure>& failure, Time now);

  Cover cover(Time now, CopyId without = 0) const;
  bool is_awaited_back(const Follower& follower, Time now) const;
  CopyId faltering_last_disk(Time now) const;  // or 0
  Result<> check_standby_is_spare() const;
  void end_stale_evictions(Time now);
  void seek_recruit(Time now);
  void leave_slow_hosts(Time now);
  bool runs_steadily(const Follower& laggard, Time now) const;
  void advance_laggard(Follower& laggard, Time now);
  bool advance(Recruit& recruit, Time now);  // this and `resume` return whether it stays
  const Follower* old_copy_beside(const Recruit& recruit, Time now) const;
  void start(Recruit& recruit, Time now);
  bool is_ready(const Recruit& recruit, const Follower& follower, Time now) const;
  std::string why_needless(const Recruit& recruit, Time now);
  void drop(const Recruit& recruit, std::string_view reason, Time now);
  void dismiss(const Recruit& recruit);

  Context context_;
  Followers& followers_;
  const SecondDisk& second_disk_;
  const Log& log_;
  const Streams& streams_;

  Repair& repair_;
  std::vector<Recruit>& recruits_ = repair_.recruits;
  HostSearch& search_ = repair_.search;
  Membership membership_;
  UnfitCopies unfit_copies_{context_, followers_, second_disk_, search_};
  LateCopies late_copies_{context_, followers_, repair_};
  bool laggard_is_ready_ = false;
  uint64_t lags_ = 0;
  Time evicts_until_{};
  Time makes_way_until_{};
  Time resync_failed_at_{};           // to another host
  std::map<Role, Time> spare_again_;  // from when a recruit may again be dismissed
  std::map<Role, std::string> losses_;
};

}  // namespace ccr::protocol
