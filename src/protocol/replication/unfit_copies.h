// Moves a standby that is in sync, but on which a failover would be slow, or the far witness where the fault
// may be on either side (R9). A ReplicaSet owns one, and ticks it. The copy serves until its successor joins.
#pragma once

#include "protocol/replication/second_disk.h"

namespace ccr::protocol {

class UnfitCopies {
 public:
  UnfitCopies(const Context& context, const Followers& followers, const SecondDisk& second_disk,
              HostSearch& search)
      : context_(context), followers_(followers), second_disk_(second_disk), search_(search) {}

  void tick(bool is_resyncing, Time now);
  bool has_found_no_host() const { return has_found_no_host_; }  // for either

 private:
  struct Fault {
    Duration patience;
    bool may_be_witnesss = false;
  };

  std::optional<Fault> fault_of(const Follower& standby) const;
  void move(const Member& copy);

  Context context_;
  const Followers& followers_;
  const SecondDisk& second_disk_;
  HostSearch& search_;
  CopyId standby_ = 0;
  Time fit_at_{};    // that standby, when last seen so
  Time unfit_at_{};  // any
  int tries_ = 0;
  int tries_for_standby_ = 0;
  Time next_try_{};
  bool has_found_no_host_ = false;
};

}  // namespace ccr::protocol
