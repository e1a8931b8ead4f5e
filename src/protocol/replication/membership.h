// A primary's swaps: which replicas its record names in sync, and which as lagging (R3, L1, L4). Each swap
// also carries the floor (W2), the witnesses' boots (W1), and the notaries that the keeper wants (N5).
#pragma once

#include "protocol/replication/release.h"
#include "protocol/replication/second_disk.h"

namespace ccr::protocol {

class Membership {
 public:
  Membership(const Context& context, Followers& followers, const Release& release,
             const SecondDisk& second_disk, const HostSearch& search, Time now);

  void tick(Time now);                             // proposes the next record, if one is due
  bool gives_way(const Follower& follower) const;  // though well, to any that can take its place

 private:
  using Set = std::vector<Follower*>;

  bool holds_up_its_successor(const Follower& follower, Time now) const;
  bool stays(const Follower& follower, Time now) const;  // in sync
  Cover cover_of(const Set& set) const;
  bool admit_joiners(Set& set, Time now);
  void admit(Follower& joiner, Set& set) const;
  std::vector<Member> laggards_beside(const Set& set, Time now) const;
  bool can_lean_on(const Set& set, Time now) const;
  void read_ahead(Time now);
  bool could_succeed(const Follower& follower) const;
  bool has_read_ahead(const Set& set) const;
  bool floor_is_due(Time now) const;
  bool propose(Set set, Time now);

  Context context_;
  Followers& followers_;
  const Release& release_;
  const SecondDisk& second_disk_;
  const HostSearch& search_;
  std::optional<Time> faltering_since_;  // of a replica on another host
  Time proposed_;
};

}  // namespace ccr::protocol
