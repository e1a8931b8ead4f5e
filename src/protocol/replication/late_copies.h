// Moves the replica that stays far later than the others (L7). It serves until its successor joins, which
// that does only once it has proved quicker. A ReplicaSet owns one, and ticks it.
#pragma once

#include "protocol/replication/followers.h"
#include "protocol/replication/repair.h"

namespace ccr::protocol {

class LateCopies {
 public:
  LateCopies(const Context& context, const Followers& followers, Repair& repair)
      : context_(context), followers_(followers), repair_(repair) {}

  void tick(Time now);
  bool is_moving() const { return moving_ && repair_.search.mends(moving_->id); }
  bool may_join(const Member& recruit) const;

 private:
  bool may_move(const Follower& straggler, Time now) const;
  void begin(const Member& straggler, Time now);
  void follow_move(Time now);
  void end(Time now);

  Context context_;
  const Followers& followers_;
  Repair& repair_;
  std::optional<Member> moving_;
  bool has_better_host_ = false;  // for that one
  int tries_ = 0;
  Time next_try_{};
};

}  // namespace ccr::protocol
