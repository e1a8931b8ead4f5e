// A primary's replicas: which it waits for (R2), and how it drops, fills and records them (R3), so that
// a disk backs every reply (R12).
#pragma once

#include <list>

#include "protocol/bridge_keeper.h"
#include "protocol/follower.h"
#include "protocol/host_search.h"

namespace ccr::protocol {

// How much a primary keeps for replicas that lack it, before it stops taking chunks from its guest.
inline constexpr uint64_t kMaxLogBytes = 16 * kMiB;

class ReplicaSet {
 public:
  ReplicaSet(const Context& context, BridgeKeeper& bridge, const Log& log, const Streams& streams, Time now);

  Follower* find(CopyId id);
  std::list<Follower>& followers() { return followers_; }
  const Follower* recorded(Role role) const;

  void on_placed(const Result<Member>& member, Time now);
  void on_resynced(CopyId target, const Result<>& result, Time now);
  Result<> replace(Role role, const std::string& host) { return search_.replace(role, host); }
  void close();

  void follow_record(Time now);  // after each lookup
  void tick(bool may_swap, Time now);

  // The index through which output may be released now. Nothing while the lease has lapsed.
  std::optional<Index> releasable(Time now) const;
  Index needed_after(Index released, Time now) const;  // the log up to here can go
  bool wants_fresh_epoch() const;
  // A recruit starts and joins only in a tick that finds the log at the end of an epoch.
  bool awaits_epoch_end() const { return recruit_ && (!recruit_->started || recruit_->filled); }
  bool is_stuck(Time now) const;
  bool hears_no_backer(Time now) const;  // no replica that could back a reply
  bool inherits_bridge() const { return context_.record().bridge && !bridge_.is_named(); }
  // It can release nothing without etcd, and an earlier primary's bridge could.
  bool is_stranded(Time now) const;
  // The primary's own link seems full, so etcd and gateways may only be slow to get through.
  bool is_behind_queue(Time now) const;
  bool is_held_back(Time now) const;  // by a link that is slow or jammed, or has just stopped
  bool all_answer(Time now) const;    // so none that the record may name has taken over

  std::string why_holding(Time now) const;
  // A workload that is releasing is protected if both are empty. The second needs the first to be.
  std::string why_unprotected(Time now) const;
  std::string why_slow(Time now) const;

 private:
  struct Recruit {
    Member member;
    Time placed;
    bool started = false;
    std::optional<Time> filled;
  };

  std::string failure(const Follower& follower, Time now) const;
  bool is_elsewhere(const Follower& follower) const { return follower.member().host != context_.self.host; }
  bool has_own_host(const Follower& follower) const;
  bool is_well(Role role, Time now) const;
  void look_for_queue(Time now);
  bool can_spare_stalling(const Follower& follower, Time now) const;
  void tend_bridge(Time now);
  bool awaits_bridge() const;
  Cover cover(Time now) const;
  void seek_recruit(Time now);
  void advance_recruit(Time now);
  bool is_superfluous(const Follower& recruit, Time now) const;
  void drop_recruit(const std::string& reason, Time now);
  void dismiss_recruit();
  void change_record(Time now);
  void propose(const std::vector<Follower*>& staying, bool bridged, Time now);
  void remove(CopyId id);
  std::string describe_repair() const;
  std::string describe_disks() const;

  Context context_;
  BridgeKeeper& bridge_;
  const Log& log_;
  const Streams& streams_;
  Index first_index_;  // of this term
  std::list<Follower> followers_;

  std::optional<Recruit> recruit_;
  std::optional<Time> failure_noticed_;  // of a replica that is still awaited
  std::map<Role, Time> spare_again_;     // from when a recruit may again be dismissed
  HostSearch search_{context_};
  std::map<Role, std::string> losses_;
};

}  // namespace ccr::protocol
