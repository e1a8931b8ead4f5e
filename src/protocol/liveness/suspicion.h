// A replica's judgement of whether its primary has failed. It only decides when to try a takeover: a wrong
// guess costs a pause, and the swap and the fence keep it from costing more.
#pragma once

#include "protocol/liveness/knocker.h"
#include "protocol/liveness/precedence.h"
#include "protocol/liveness/reach_check.h"
#include "protocol/liveness/strain.h"
#include "protocol/record/record_keeper.h"

namespace ccr::protocol {

class Suspicion {
 public:
  Suspicion(const Context& context, Time now) : context_(context), spoke_(now), heard_(now) {}

  void on_addressed(Time now) { addressed_ = now; }
  void on_heartbeat(const Heartbeat& heartbeat, Time now);
  void on_entry(uint64_t bytes) { strain_.on_carried(bytes, last_delay_); }  // after that
  bool on_pulse(const Pulse& pulse, Time now);                               // whether to echo it
  void on_host_runs(CopyId primary, const Pulse& answer, Time now);
  void on_new_term(Time now);
  void on_answer(PeerId from, const Answer& answer, Time now);
  void on_link_lost(PeerId peer, Lane lane, Loss loss);
  void forgive(Duration stall);
  Time tick(Time now);  // while this copy is recorded
  Time tick_unrecorded(Time now);

  void follow_rest(const Heartbeat& heartbeat, Time now);  // after on_heartbeat
  void watch_rest(Time now);                               // before any other call with a new time
  void end_rest(Lane lane = Lane::kControl);               // and tells the primary on that lane
  bool rests() const { return rests_until_.has_value(); }

  std::string verdict(Time now) const;    // why the primary counts as failed, or empty
  bool expects_takeover(Time now) const;  // of a silent primary, soon (T8)
  bool hears_primary(PeerId asker, const Ask& ask, bool is_whole, Time now) const;
  Precedence& precedence() { return precedence_; }  // of a witness
  bool is_gone() const { return gone_; }
  bool is_stuck() const { return stuck_; }  // by its own last word
  bool may_be_gone() const { return gone_ || probing_; }
  bool hears_nothing() const { return !gone_ && !yielded_; }
  bool hears_witness() const { return witness_answered_; }  // since the primary fell silent
  // kReady, unless a standby has lately failed to reach what a quick takeover needs.
  Readiness reach(Time now) const;
  Duration ask_after() const;  // of this silence: what others say from then on is from after the fault
  bool follows_outage(Time now) const { return now < outage_until_; }
  Time heard() const { return heard_; }
  Time addressed() const { return std::max(heard_, addressed_); }  // even by a primary that is stuck

 private:
  Time next_watch(Time now) const;  // for a stall of its own
  void ask(const Member& member);
  void on_witness_answer(bool hears_primary, Time now);
  Duration silence(Time now) const { return strain_.silence(heard_, now); }
  void look_for_packets(Time now);
  void excuse_itself(Time now);
  void read_record_once();
  bool is_vouched_for();
  void check_witness(Time now);
  const Member* second_opinion() const;

  Context context_;
  Time spoke_;
  Time heard_;  // the same, plus this copy's own stalls since
  Time addressed_{};
  Time outage_until_ = Time::min();  // outlasts a new term, and heartbeats that waited through a stall
  std::optional<Time> rests_until_;
  uint64_t pulse_stamp_ = 0;
  Time swamped_{};  // when it last said so
  Time next_question_{};
  Time watches_until_{};
  OneWayDelay delay_;
  Duration last_delay_{};
  Strain strain_;
  std::optional<uint64_t> packets_;  // when last counted in this silence
  bool still_sends_ = false;         // the primary's machine, in this silence
  bool stuck_ = false;
  bool was_resting_ = false;  // by its last heartbeat
  bool probing_ = false;      // a link from the primary closed, and redialing will show whether it is gone
  std::optional<Time> probed_since_;  // in this silence. A large process takes long to die.
  bool gone_ = false;
  bool yielded_ = false;
  std::optional<Time> witness_agreed_;  // since when, without a break
  bool witness_answered_ = false;
  bool has_read_record_ = false;  // in this silence
  Knocker knocker_{context_};
  Precedence precedence_{context_};
  // It also keeps the links open that a takeover needs. A full link may drop a new one's first packet, and
  // one that has only ever seen a queue in its own host gets a few segments in each round trip from Linux.
  ReachCheck witness_check_{Role::kWitness, {Lane::kProbe, Lane::kData, Lane::kControl}};
};

}  // namespace ccr::protocol
