// How a primary or a standby fills its host's stopgap log in one term: with the entries that may be on one
// disk only, while a witness is missing (W6).
#pragma once

#include "protocol/replication/holding.h"

namespace ccr::protocol {

// A failover waits for up to two writes. A log that takes this long still counts, but a better disk is
// sought.
inline constexpr Duration kLogIsSlowAfter = 400ms;

class Stopgap {
 public:
  Stopgap(Environment& environment, Term term) : environment_(&environment), term_(term) {}

  void tick(const Holding& holding, Time now);  // while it is wanted
  void on_written(Term term, const Result<>& outcome, Time now);
  void forgive(Duration stall) { began_ += stall; }

  // Each entry up to here is doubled, or in the log.
  Index reach(const Holding& holding) const { return std::max(holding.doubled, written_); }
  bool can_go_on(const Holding& holding) const;  // it has the entries that come next
  bool has_stalled(Time now, Duration patience) const { return writing_ && now - began_ >= patience; }
  bool has_failed(Time now) const;  // its disk is full or broken, or a write is overdue
  bool is_slow(Time now) const { return now < slow_until_; }

 private:
  Environment* environment_;
  Term term_;
  Index written_ = 0;
  std::optional<Index> writing_;  // what written_ will be
  Time began_{};                  // the last write
  Time failed_until_{};
  Time slow_until_{};
};

}  // namespace ccr::protocol
