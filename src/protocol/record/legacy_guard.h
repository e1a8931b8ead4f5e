// Guards a copy whose record has no notaries, since etcd or the copy's disk may have gone back under it.
//
// A copy that has restarted or been out of touch is in doubt, and makes no swap, until weigh_answers shows
// its record to be the last. A primary needs the same to name the first notaries. A copy that knows better
// than etcd swaps in an objection, which is all that stops a daemon of 0.4.0.
#pragma once

#include "protocol/record/record_keeper.h"

namespace ccr::protocol {

class LegacyGuard {
 public:
  explicit LegacyGuard(const Context& context) : context_(context), keeper_(context.keeper) {}

  void start_from_files() { has_restarted_ = true; }
  void confirm(Time now);  // its peers show that no swap has passed this copy by
  void on_all_answered(Time now);
  void on_heartbeat(Time now);  // of a primary that serves, and knows the same version
  void on_hosts_answered(const std::vector<HostAnswer>& answers, Time now);
  void on_proposed(Time now) { proposed_at_ = now; }
  void on_lookup(const Result<Lookup>& lookup, Time asked_at, Time now);  // each one, first
  Time tick(Time now);

  bool is_in_doubt(Time now) const;
  bool lets_it_swap(Time now) const { return !is_in_doubt(now) && !doubts_own_swap(); }
  bool lets_it_name_notaries() const;  // those that the panel has ready
  Time in_touch_at() const { return in_touch_at_.value_or(Time()); }
  const std::vector<std::string>& awaited() const { return awaited_; }  // the hosts that keep it in doubt

 private:
  bool applies() const { return !context_.record().has_notaries(); }
  bool doubts_own_swap() const { return keeper_.unsettled() && doubted_swap_ == proposed_at_; }
  bool needs_proof() const { return has_restarted_ || was_away_ || doubts_own_swap(); }
  bool is_floor_behind() const;
  Record with_recruits() const;

  Context context_;
  RecordKeeper& keeper_;

  std::optional<Time> in_touch_at_;  // when etcd or its peers last showed the record to be current
  std::optional<Time> answered_at_;
  Time heartbeats_since_{};  // without a gap
  Time heartbeat_at_{};
  Time proposed_at_{};
  std::optional<int64_t> restored_revision_;  // if etcd has the record, but from a backup

  bool has_restarted_ = false;
  bool was_away_ = false;
  std::optional<Time> doubted_swap_;
  std::optional<uint64_t> asked_about_;  // the version, while hosts are being asked; 0 after a new doubt
  Time next_question_{};
  std::optional<uint64_t> proven_version_;
  std::vector<std::string> awaited_;
  Released noted_;  // by the hosts, before this copy may go on from its disk
  Time next_raise_{};
};

}  // namespace ccr::protocol
