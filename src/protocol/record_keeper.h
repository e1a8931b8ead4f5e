// One copy's view of its record in etcd, and its swaps. A swap that failed may still apply, so it stays
// unsettled until the record is seen at another revision (R3, R4).
#pragma once

#include "protocol/environment.h"

namespace ccr::protocol {

class RecordKeeper {
 public:
  // `known` has version 0 if this copy has seen no record. With revision 0 it is only a memory of one.
  RecordKeeper(Environment& environment, Record known, int64_t revision);

  void refresh() { wanted_ = true; }
  bool can_propose(Time now) const;
  void propose(Record record, Time now);  // needs can_propose
  void on_lookup(const Result<Lookup>& lookup, Time now);
  Time tick(Time now);  // after whoever might propose

  const Record& record() const { return record_; }
  uint64_t floor() const { return floor_; }
  bool deleted() const { return deleted_; }
  const std::string& fault() const { return fault_; }  // if not empty, etcd has lost what it once held (R11)
  bool unsettled() const { return unsettled_; }
  const std::optional<Time>& failing_since() const {
    return failing_since_;
  }  // no request has succeeded since
  bool read_since(Time time) const { return read_at_ && *read_at_ >= time; }

 private:
  void set_fault(const std::string& fault);

  Environment& environment_;
  Record record_;
  int64_t revision_;
  uint64_t floor_ = 0;
  bool deleted_ = false;
  std::string fault_;
  bool unsettled_ = false;
  std::optional<Time> failing_since_;
  std::optional<Time> asked_at_;  // of the request under way
  std::optional<Time> read_at_;   // when the last one that succeeded was made
  bool wanted_;
  Time next_request_{};
  Time next_poll_{};
};

// What the parts of one Node share.
struct Context {
  Environment& environment;
  Network& network;
  RecordKeeper& keeper;
  const Member& self;

  const Record& record() const { return keeper.record(); }
};

// The record after `successor` takes over (R4).
Record taken_over(Record record, Member successor);

}  // namespace ccr::protocol
