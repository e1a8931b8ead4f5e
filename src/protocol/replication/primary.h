// The role that runs the guest: it turns the guest's chunks into entries, and releases their output.
#pragma once

#include "protocol/liveness/fence.h"
#include "protocol/record/released.h"
#include "protocol/replication/blame.h"
#include "protocol/replication/dispute.h"
#include "protocol/replication/holding.h"
#include "protocol/replication/lag_watch.h"
#include "protocol/replication/lull.h"

namespace ccr::protocol {

struct GuestChunk {
  ByteView pages;   // encoded
  ByteView output;  // events
  bool ends_epoch = false;
  uint64_t events_consumed = 0;                  // of those that this primary pushed
  codec::Effort effort = codec::Effort::kLight;  // to spend on the output
};

// What a primary that has stopped leaves in the record, unless another has taken over meanwhile.
struct Parting {
  CrashNote crash;
  std::string halted;
  CopyId distrusted = 0;
  bool replies_lost = false;
  CopyId unvetted = 0;  // not for the record: a restart inherits this as `restored_from`
  DisputeNote dispute;
  Silences silences;  // nor is this
  Mark floor;  // of a halt, since no heartbeat will tell the witnesses or an archive of the last release
};

// The primary that a copy has taken over from.
struct Predecessor {
  std::string host;
  bool fell_silent = false;
  Tenure tenure{};
};

struct Inheritance {
  Holding holding;           // with everything applied
  Time lease_free{};         // when any earlier primary's lease from this copy has run out (R6)
  CopyId restored_from = 0;  // the witness, if the copy came from disk
  Silences silences;
  Predecessor predecessor;
  bool follows_outage = false;
  Time guest_waits_until = Time::min();
  bool may_have_gone_back = false;  // it came from disk, and every witness had restarted
};

class Primary {
 public:
  Primary(const Context& context, Repair& repair, Inheritance inheritance, Time now);

  void on_message(PeerId from, Lane lane, const Message& message, Time now);
  void on_pulse(CopyId from, const Pulse& pulse, Time now);
  void on_link_lost(PeerId peer, Lane lane, Loss loss);
  void on_record(Time now);
  void on_noted(const Mark& mark, const Signature& signature) { release_.on_noted(mark, signature); }
  void on_evidence(const Released& seen,
                   const std::string& source);  // it stops if it lacks those replies (R8)
  // That peer of its address has twice acknowledged output that this copy lacks. It may halt.
  void on_peer_ahead(const std::string& peer);
  bool may_have_gone_back() const { return may_have_gone_back_; }
  void forgive(Duration stall);
  Time tick(Time now);

  // The guest. Pass on chunks while there is room, and all that remain once it is stopping.
  bool has_room() const { return holding_.log.bytes() < kMaxLogBytes; }
  Index on_chunk(const GuestChunk& chunk, bool digest = false);
  void on_crash(const GuestCrash& crash, Time now);
  void stop(const std::string& reason);  // and leaves the next term to another copy
  bool guest_must_pause(Time now) const;
  void set_frozen(bool frozen);  // for a Succession
  Checkpoint take_checkpoint();  // while frozen, at an epoch's end

  Result<> switch_over(Time now);
  Result<> evict(CopyId standby, const std::string& reason, Time now);                   // R15
  Status status(Time now) const;                                                         // R9
  void on_compared(std::optional<uint64_t> own, const std::vector<Digested>& replicas);  // by `ccr verify`
  // What status() repeats for want of fresh answers, after a rest. A report first waits for a round (Q4).
  std::optional<Status> presumed_status(Time now) const;
  Lull& lull() { return lull_; }
  Contention& contention() { return lag_watch_.contention(); }
  const Dispute& dispute() const { return dispute_; }
  bool has_lost_dispute() const { return dispute_.is_open() && yielded_ && !parting_; }
  bool has_served();  // a client or a feed's receiver, in this term
  void withdraw();    // it releases nothing more
  // Another site has taken the workload over. That pauses the guest, until the record does (A4).
  void set_claimed(bool claimed) { claimed_ = claimed; }

  Term term() const { return term_; }
  Index released() const { return released_; }
  const Log& log() const { return holding_.log; }
  const Streams& streams() const { return holding_.streams; }
  const Gateways& gateways() const { return gateways_; }
  void set_most_unconfirmed_bytes(uint64_t bytes) { gateways_.set_most_unconfirmed_bytes(bytes); }
  Queries& queries() { return gateways_.queries(); }
  Datagrams& datagrams() { return gateways_.datagrams(); }
  void attach(AddressStream& address) { gateways_.attach(address); }
  bool may_commit_connections() const;  // in an epoch of its own
  // Until then no successor releases anything, unless it has dismissed this copy's filter (R6).
  Time lease_end() const { return lease_end_; }
  Fence& fence() { return fence_; }
  std::optional<Tenure> dismissible_as() const;  // none while an earlier term may still release
  void on_dismissed();
  ReplicaSet& replicas() { return replicas_; }
  Stopgap& stopgap() { return second_disk_.stopgap(); }

  // Once the guest has stopped.
  bool stopping() const { return stopping_; }
  const std::optional<Parting>& parting() const { return parting_; }
  Holding take_holding() { return std::move(holding_); }

 private:
  void append(const GuestChunk& chunk, const std::vector<StreamUpdate>& updates);
  Time tick_streams(Time now);
  void commit_connections(Time now);
  void take_over_from(const Predecessor& predecessor, HostSearch& search);
  void on_hello(GatewayId id, const Hello& hello, Time now);
  void on_replica_message(Follower& follower, const Message& message, Time now);
  void test_witness();
  void mark_outage();
  void refuse_rollback(const std::string& evidence);
  bool is_vetting(Time now) const;
  std::optional<std::string> why_holding(const Shortfalls& shortfalls) const;
  bool release(Time now);
  void trim_log(Time now);
  Time consider_yielding(Time now);
  void send_to_replicas(Time now);
  Index first_retained(const Follower& by, Time now);
  void send_pulse(Follower& follower, Heartbeat heartbeat, Time now);
  bool is_out_of_reach(Time now);
  void hand_over_if_cut_off(Time now);
  bool is_idle(Time now) const;
  void note_disturbance(const Message& message);

  Context context_;
  Term term_;
  Tenure tenure_ = tenure_of(context_.record());
  Holding holding_;
  Time started_;
  Time guest_waits_until_;
  Time sought_until_{};  // by one that reaches a recorded replica
  Fence fence_;
  CopyId restored_from_;
  bool may_have_gone_back_;
  uint64_t inherited_progress_;
  bool marks_forced_opening_;
  Dispute dispute_{context_};
  Gateways gateways_;
  Blame blame_;
  Followers followers_;
  SecondDisk second_disk_;
  Release release_;
  ReplicaSet replicas_;
  LagWatch lag_watch_{context_, followers_, holding_.log};
  Lull lull_{context_, followers_, started_};

  Index first_index_ = 0;  // of this term
  Index released_ = 0;
  Time last_release_{};
  Time lease_end_{};
  Index connections_committed_at_ = 0;
  Index digest_at_ = 0;
  Index released_at_heartbeat_ = 0;
  bool had_laggard_ = false;
  bool wanted_stopgap_ = false;
  Time next_heartbeat_{};
  std::optional<Time> switching_since_;
  std::optional<Time> cut_off_alone_since_;  // from etcd, which the standby reaches
  bool doubts_witness_ = false;
  bool yielded_ = false;
  bool frozen_ = false;
  bool claimed_ = false;
  bool withdrawn_ = false;
  bool stopping_ = false;
  std::optional<Parting> parting_;
};

}  // namespace ccr::protocol
