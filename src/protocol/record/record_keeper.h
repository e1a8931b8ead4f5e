// One copy's view of its record, and its swaps. It holds only sealed records (N3). A swap that failed may
// still be sealed, by anybody and at any time, so it stays unsettled until a later record is (N4).
//
// It never takes a record without notaries, nor swaps from one that a copy's files remember.
#pragma once

#include "protocol/environment.h"
#include "protocol/record/notary_panel.h"

namespace ccr::protocol {

class RecordKeeper {
 public:
  // `known` has version 0 if this copy has seen no record. With revision 0 it is only a memory of one.
  RecordKeeper(Environment& environment, const Member& self, Record known, int64_t revision);

  void refresh() { wanted_ = true; }
  void put_off_polls(bool on) { puts_off_polls_ = on; }   // for as long as it hears its peers
  void on_all_answered(Time now) { informed_at_ = now; }  // to this primary, within their leases
  void on_heartbeat(const Heartbeat& heartbeat, Time now);
  void hear_of(const Record& record, Time now);  // from a copy, or from a gateway, whose may be unsealed
  void on_note_refused(Time now);
  void on_rest(Time now);  // whenever a replica that rests is called
  void on_lookup(const Result<Lookup>& lookup, Time now);
  Time tick(Time now);  // after whoever might propose

  bool can_propose(Time now) const;       // the next two need it
  void propose(Record record, Time now);  // changes no notary
  // A primary's swap, which also renews the notaries (N5). The floor stands in for the notes of those that
  // leave or have restarted (W2).
  void propose_with_floor(Record record, Mark floor, Time now);
  bool wants_renewal() const;  // by that swap, even if no replica changes

  const Record& record() const { return record_; }
  const Record& latest() const { return hearsay_ ? *hearsay_ : record_; }  // perhaps only heard of
  uint64_t floor() const { return floor_; }                                // as in a Lookup
  Mark noted() const { return noted_; }  // what this copy must hold, if the record makes it the primary (W5)
  bool deleted() const { return deleted_; }
  const std::string& fault() const { return fault_; }  // if not empty, why its record is not to be trusted
  bool is_unopened() const;  // the workload has no notaries, so this copy takes no part in it
  bool unsettled() const { return !proposals_.empty(); }
  const std::vector<Record>& proposals() const { return proposals_; }  // each may yet be sealed
  bool is_failing() const { return failing_since_.has_value(); }       // the last request did
  bool is_cut_off(Time now) const;           // from etcd or the notaries, for so long that others must act
  bool is_slow() const;                      // etcd answers too late for a failover within a second
  std::vector<std::string> awaited() const;  // the notaries' hosts, while too few of them answer
  bool read_since(Time time) const { return read_at_ && *read_at_ >= time; }
  bool was_latest_since(Time time) const { return is_latest_ && read_since(time); }  // N6

  const NotaryPanel& panel() const { return panel_; }

 private:
  void send(const Record& record, int64_t revision, Time now);
  void on_failure(std::vector<std::string> awaited, Time asked_at, Time now);
  std::string judge(const Lookup& lookup) const;
  void adopt(const Lookup& lookup, Time now);
  void set_fault(const std::string& fault);
  bool may_send(Time now) const;
  Time next_poll() const;

  Environment& environment_;
  const Member& self_;
  Record record_;
  int64_t revision_;
  NotaryPanel panel_;
  uint64_t floor_ = 0;
  Mark noted_;
  bool is_latest_ = false;
  bool deleted_ = false;
  std::string fault_;
  std::vector<Record> proposals_;
  Time adopted_at_{};
  bool suspects_rival_ = false;
  std::optional<Time> failing_since_;
  std::vector<std::string> unsigned_by_;  // the hosts that the last request lacked
  std::optional<Time> asked_at_;          // of the request under way
  std::optional<Time> read_at_;           // when the last one that succeeded was made
  Time informed_at_{};                    // by etcd, or by peers that know the same record
  int slow_answers_ = 0;                  // in a row
  std::optional<Record> hearsay_;         // later than record_
  Time heard_at_{};
  bool wanted_;
  bool puts_off_polls_ = false;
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

inline constexpr std::string_view kRecordIsLost =
    "etcd has lost this workload's record or holds an old one: run `ccr recover`";

// The record after `successor` takes over (R4).
Record taken_over(Record record, Member successor);

}  // namespace ccr::protocol
