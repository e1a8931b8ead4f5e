// What a comparison of the copies has found, for as long as a failover might change the state. The primary
// keeps it in the record, so that its successor is not `protected` either until the copies are known to be
// equal (R9).
#pragma once

#include "protocol/record/record_keeper.h"

namespace ccr::protocol {

struct Digested {
  CopyId copy = 0;
  std::optional<uint64_t> digest;  // nothing if it could not be read
  bool has_asked = false;          // since it failed a check, and so no operator did
};

class Dispute {
 public:
  explicit Dispute(const Context& context) : context_(context), note_(context.record().dispute) {}

  // Replicas that differ from the primary and another copy are wrong, and are returned, to be replaced. But
  // if a witness sides with the standby, the primary may still be right: it has the stores that a guest
  // failed to declare. So that, like any other difference, is the operator's. Two replicas that agree are
  // never replaced by the comparison that finds them, and one that a replica asked for decides nothing.
  std::vector<CopyId> judge(std::optional<uint64_t> own, const std::vector<Digested>& replicas);
  void tick(Time now);

  bool is_open() const { return note_.open; }
  bool leaves_witness_alone() const;  // it outvoted the primary with a standby that is gone
  bool is_recorded() const { return note_ == context_.record().dispute; }
  // A replica that is replaced meanwhile may be one with the state that the operator wants.
  bool must_be_recorded_first() const { return is_open() && outvoted_.empty() && !is_recorded(); }
  const DisputeNote& note() const { return note_; }

 private:
  bool open_if_outvoted(uint64_t own, const std::vector<Digested>& replicas);
  bool agreed(CopyId copy) const;  // with those that outvoted the primary
  bool has_vote(CopyId ally) const;

  Context context_;
  DisputeNote note_;
  std::vector<CopyId> outvoted_;  // it ends once no record names these
};

}  // namespace ccr::protocol
