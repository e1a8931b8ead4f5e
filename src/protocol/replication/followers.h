// A primary's replicas, recorded or not, and its judgement of them: which have failed, and which are only
// behind a queue. Release, ReplicaSet and the status all go by this.
#pragma once

#include <list>
#include <set>

#include "pacing/throttle.h"
#include "protocol/liveness/race.h"
#include "protocol/record/record_keeper.h"
#include "protocol/replication/follower.h"

namespace ccr::protocol {

// How much a primary keeps for replicas that lack it, before it stops taking chunks from its guest.
inline constexpr uint64_t kMaxLogBytes = 16 * kMiB;

class Followers {
 public:
  Followers(const Context& context, const Log& log, Time now);  // those of the record

  auto begin() { return all_.begin(); }
  auto end() { return all_.end(); }
  auto begin() const { return all_.begin(); }
  auto end() const { return all_.end(); }
  size_t size() const { return all_.size(); }
  const Follower& back() const { return all_.back(); }  // the newest
  Follower* find(CopyId id);
  const Follower* find(CopyId id) const { return const_cast<Followers*>(this)->find(id); }
  const Follower* recorded(Role role) const;  // as Record::replica
  void add(const Member& member, Index held, Time now) {
    all_.emplace_back(context_.network, member, held, now);
  }
  void remove(CopyId id);
  void look_for_queue(Time now);

  std::optional<Failure> failure(const Follower& follower, Time now) const;
  bool is_lost(const Follower& follower, Time now) const;
  bool is_well(const Follower& follower, Time now) const;
  std::string why_lagging(const Follower& laggard, Time now) const;
  bool is_elsewhere(const Follower& follower) const { return follower.member().host != context_.self.host; }
  // A witness on which replies could rest if it were the only one (R12, W7).
  bool could_be_last_disk(const Follower& follower) const;
  bool has_own_host(const Follower& follower) const;
  // Of those that are in sync and well.
  bool has_disk(Time now) const;
  bool has_backer(Time now) const;  // on another host
  bool lacks_second_disk() const { return disks_.lack_log && disks_.lack_witness; }
  bool can_release(Time now) const { return has_disk(now) && has_backer(now) && !lacks_second_disk(); }
  // What SecondDisk has found (W6).
  struct Disks {
    bool lack_log = false;      // one witness is sound, and no stopgap log can be kept beside it
    bool lack_witness = false;  // fewer than two work, however slowly
  };
  void set_disks(Disks disks) { disks_ = disks; }
  // Of the named ones that lag, or soon may, and are not lost. The log should keep what it lacks (L3).
  Follower* furthest_behind(Time now, std::optional<Role> role = std::nullopt);
  void on_opened(const Follower& follower) { opened_.insert(follower.member().id); }
  bool has_whole_copy(Time now) const;  // a recorded replica has shown one in this term, and is still well

  bool all_answer(Time now) const;       // so none that the record may name has taken over
  bool hears_no_backer(Time now) const;  // no replica that could back a reply
  bool awaits_silent_one(Time now) const;
  // Two have long answered too late for the lease, and none in time. So the delay seems to be this host's.
  bool are_all_late(Time now) const;
  // The primary's own link seems full, so etcd and gateways may only be slow to get through.
  bool is_behind_queue(Time now) const;
  bool is_held_back(Time now) const;  // by a link that is slow or strained, or has just stopped
  void survey_queues(std::vector<pacing::Queue>& queues, Time now) const;

  Race& race() { return race_; }  // LagWatch runs it
  const Race& race() const { return race_; }

 private:
  bool can_spare(const Follower& follower, Time now) const;
  ptrdiff_t count_heard(Time now) const;  // on other hosts

  Context context_;
  const Log& log_;
  std::list<Follower> all_;
  Disks disks_;
  Race race_;
  Time timely_at_;           // when one on another host last had a lease, or none was heard
  std::set<CopyId> opened_;  // those that have a copy which this primary can go on with
};

}  // namespace ccr::protocol
