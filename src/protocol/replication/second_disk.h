// How a primary has each entry on two disks before it is noted or released (W6). It is then doubled.
// Usually two witnesses do that. While one is missing, a stopgap log on the primary's or the standby's host
// takes its place: with the missing witness's copy, such logs make a whole second one.
//
// Nothing excuses that. If neither host can log, replies wait until one can, or two witnesses are in sync.
// Hosts that share a disk count as one, unless the cluster has no other.
#pragma once

#include "protocol/replication/followers.h"
#include "protocol/replication/host_search.h"
#include "protocol/replication/stopgap.h"

namespace ccr::protocol {

inline constexpr Duration kDoubtLastDiskAfter = 125ms;  // another is then sought, and need not wait for it

class SecondDisk {
 public:
  using Set = std::vector<Follower*>;

  // It raises Holding::doubled.
  SecondDisk(const Context& context, Followers& followers, Holding& holding, HostSearch& search);

  void tick(Time now);  // before a swap is proposed, and before Release::tick
  Stopgap& stopgap() { return stopgap_; }

  // Each entry up to here is doubled.
  Index cleared() const { return cleared_; }
  Index cleared_by(const Set& set, Time now) const;  // if those replicas were the ones in sync
  void describe_to(Cover& cover, Time now) const;
  // One whose death would hold replies until a witness was filled, though every disk works (R9).
  std::optional<std::string> indispensable_host(const Record& record) const;
  bool asks(const Follower& follower) const;                                 // to keep a stopgap log
  bool has_two_sound_witnesses() const { return has_two_sound_witnesses_; }  // as of the last tick
  bool lacks_second_image() const { return lacks_second_image_; }  // likewise; no standby's log can help

 private:
  bool are_apart(const std::string& host, const std::string& other) const {
    return !context_.environment.shared_disks().count_as_one(host, other);
  }
  bool has_image_on_one_disk() const;
  // How far the logs on other disks than that witness's go. Nothing if none can go on.
  std::optional<Index> logged_beside(const Follower& witness, const Set& set, Time now) const;
  bool can_log_beside(const Follower& witness, Time now) const;
  bool can_log(const Follower& follower) const;
  bool has_own_disk_failed(Time now) const;
  bool can_log_here(Time now) const { return stopgap_.can_go_on(holding_) && !has_own_disk_failed(now); }
  const Follower* home_witness() const;  // in sync or not
  void arrange_logs(const Follower* witness, Time now);

  Context context_;
  Followers& followers_;
  Holding& holding_;
  HostSearch& search_;
  Stopgap stopgap_;
  Set in_sync_;  // during a tick
  Index cleared_ = 0;
  bool had_failed_log_ = false;
  bool asks_standby_ = false;
  bool has_two_sound_witnesses_ = false;
  bool lacks_second_image_ = false;
  std::string witness_host_;  // where a log would be of no use
};

}  // namespace ccr::protocol
