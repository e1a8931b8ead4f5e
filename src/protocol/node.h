// One copy of one workload, through all its roles. No I/O, and one thread: events and the time go in, and
// calls to the Environment and the Network come out. Call tick after each batch of events, and again by the
// time that it returns.
//
//     empty -> Replica -> Primary -> Replica (a spare, or the same guest again after a crash)
//              Restore -> Primary
//              Handback (a bridge whose primary has ended)
#pragma once

#include "protocol/liveness/stall_meter.h"
#include "protocol/liveness/suspicion.h"
#include "protocol/record/relocation.h"
#include "protocol/replication/handback.h"
#include "protocol/replication/relay.h"
#include "protocol/replication/restart_ration.h"
#include "protocol/replication/restore.h"
#include "protocol/replication/succession.h"
#include "protocol/replication/takeover.h"

namespace ccr::protocol {

class Node {
 public:
  // `known` and `revision` are as for RecordKeeper. Call one of the start functions next.
  Node(Environment& environment, Network& network, Member self, Record known, int64_t revision);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  // The record was just created, and the guest has started, or its image and `streams` are a backup's.
  void start_as_first_primary(Time now, Streams streams = {});
  void start_empty(Time now);
  void start_from_disk(Term term, const Position& base, const std::vector<Position>& entries, Time now);
  void start_restoring(const Member& source, Time now);
  void start_handing_back(BridgeSummary summary, Time now);
  // Before a start from files, which say where the copy was made.
  void set_origin(const Member& original) { relocation_.start_from(original); }

  void on_message(PeerId from, Lane lane, const Message& message, Time now);
  void on_pulse(CopyId from, const Pulse& pulse, Time now);
  void on_link_lost(PeerId peer, Lane lane, Loss loss, Time now);
  void on_lookup(const Result<Lookup>& lookup, Time now);
  void on_placed(const Result<Member>& member, Time now);
  void on_resynced(CopyId target, const Result<>& result, Time now);
  void on_company(bool found, Time now);
  void on_noted(const Mark& mark, const Signature& signature, Time now);
  void on_witness_lost(CopyId witness, Time now);
  void on_stopgap_written(Term term, const Result<>& outcome, Time now);
  void on_fetched(Result<Holding> holding, Time now);  // with all of its log applied
  void on_bridge_read(const Result<std::vector<Entry>>& entries, Time now) {
    handback_->on_read(entries, now);
  }
  // `intact`: the image is as it was after the last chunk, and that ended an epoch.
  void on_guest_stopped(bool intact, Time now);
  // For a forced recovery: once a lease has passed, nothing of that term is released (N7).
  Result<> fence(Term term);
  // Fails if any client may have had a reply. Otherwise none ever will, so the workload can be deleted.
  Result<> withdraw();
  void refresh() { keeper_.refresh(); }
  void put_off_polls(bool on) { keeper_.put_off_polls(on); }
  Time tick(Time now, Time earliest = {});  // returns no time between those two

  // R14, on a primary that has released in its term, or whose guest has halted it.
  Result<> begin_succession(uint64_t barred, bool keeps_primary = false);
  Succession* succession() { return succession_.get(); }  // until end_succession
  Result<Checkpoint> frozen_checkpoint();                 // once the guest has closed an epoch while frozen
  void end_succession();

  // For the events of one role. Null in any other, and good until the next call to the Node.
  Primary* primary() { return primary_.get(); }
  Replica* replica() { return replica_.get(); }
  Replica* idle_witness(Time now);  // one that is whole, and that may be extended
  const Handback* handback() const { return handback_.get(); }

  const Member& self() const { return self_; }
  bool rests() const { return primary_ ? primary_->lull().lasts() : suspicion_ && suspicion_->rests(); }
  const Record& record() const { return keeper_.record(); }
  CopyId sealing_id(Time now) const;  // with record(), what its next Sealing starts from
  bool is_deleted() const { return keeper_.deleted(); }
  bool would_take_over() const { return would_take_over_; }
  bool expects_takeover(Time now) const {  // by this copy, of a silent primary
    return self_.role == Role::kStandby && record().has_replica(self_.id) && suspicion_ &&
           suspicion_->expects_takeover(now);
  }
  bool awaits_recovery() const { return !keeper_.fault().empty(); }  // etcd has lost what it held
  // If not empty, what an operator must mend before this copy is of use.
  std::string problem() const;
  std::vector<std::string> awaited()
      const;  // the hosts of notaries or witnesses that it cannot go on without
  const std::string& takeover_cause() const { return takeover_cause_; }
  // No primary counts on it, as of a record read since then: a resync may take its place (R11).
  bool is_spare(Time read_since) const;
  bool is_evicted(Time read_since) const;  // the same, and two witnesses have all that it has (R15)
  // If not empty, why the owner must now drop the node and its copy.
  const std::string& discarded() const { return discarded_; }
  // Or it keeps a whole replica or a bridge for now, which then asks again after its next read of etcd.
  void reprieve(Time now) {
    discarded_.clear();
    needed_at_ = now;
    if (handback_) handback_->reprieve(now);
  }

 private:
  void become_replica(std::optional<Holding> holding, Term term, Time answered, Time now);
  void become_primary(Inheritance inheritance, Time now);
  void end_repair();
  void discard(const std::string& reason);
  void notice_stall(Time now);
  bool was_passed_over(const Lookup& lookup) const;
  void on_replica_message(PeerId from, Lane lane, const Message& message, Time now);
  void check_record(Time now);
  void on_ask(PeerId from, Lane lane, const Ask& ask, Time now);
  void on_hello(GatewayId from, const Hello& hello, Time now);
  void on_roster(PeerId from, const Record& theirs, Time now);
  Time tick_replica(Time now);
  Time tick_succession(Time now);
  bool is_halted_here() const;
  void part(Time now);
  void take_over(Time now);
  void invite_restore(Time now);
  bool lacks_company(Time now);
  bool is_replaced_here() const;
  void consider_discarding(Time now);

  Member self_;
  RecordKeeper keeper_;
  Context context_;
  Relocation relocation_{context_};

  std::optional<Repair> repair_;  // while it is the primary, or will be again
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<Restore> restore_;
  std::unique_ptr<Handback> handback_;
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<Suspicion> suspicion_;    // with replica_
  std::unique_ptr<Takeover> takeover_;      // likewise
  std::unique_ptr<Relay> relay_;            // by replica_, once in each silence of its primary
  std::unique_ptr<Succession> succession_;  // beside any of them
  bool succession_ends_ = false;

  Term led_term_ = 0;  // the last in which it was the primary
  std::optional<Parting> parting_;
  RestartRation restart_ration_;
  bool has_served_nobody_ = false;  // the workload, in the terms before the primary's or through led_term_
  Predecessor predecessor_;
  bool was_named_ = false;  // by a record, so no swap can add it any more
  Time needed_at_{};        // as a last resort; only a read from after that lets it go
  bool is_from_disk_ = false;
  bool would_take_over_ = false;
  std::vector<Member> awaited_witnesses_;
  bool placing_ = false;
  bool seeking_company_ = false;
  Time next_company_search_{};
  Time company_found_{};
  std::vector<std::string> restored_on_;  // the hosts that took the last few restores
  Term avoided_in_ = 0;                   // the last whose primary's host was added to those
  Time next_restore_{};
  Time disk_tested_for_{};
  Time next_check_{};
  std::map<std::pair<GatewayId, uint64_t>, Time> rosters_sent_;  // lately, by the record's version
  StallMeter stall_meter_;
  std::string takeover_cause_;
  std::string discarded_;
};

}  // namespace ccr::protocol
