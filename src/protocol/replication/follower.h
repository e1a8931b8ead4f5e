// What a primary knows of one replica, and the flow of entries to it.
#pragma once

#include "protocol/liveness/arrears.h"
#include "protocol/liveness/link_gauge.h"
#include "protocol/liveness/poor_paths.h"
#include "protocol/messages.h"
#include "protocol/replication/lag.h"
#include "protocol/replication/lateness.h"
#include "protocol/replication/slowness.h"

namespace ccr::protocol {

// Why no reply should wait for a replica.
struct Failure {
  enum class Kind : uint8_t {
    kLate,  // it may catch up from the log
    kLost,  // only a resync helps
  };
  Kind kind;
  std::string_view reason;  // good until the follower's next event
};

inline constexpr Failure kFellBehind{Failure::Kind::kLate, "it fell behind for too long"};

inline std::string describe(const Member& member) {
  return fmt::format("{} {}", name_of(member.role), member.host);
}

class Follower {
 public:
  // It is known to hold the log through `held`, or 0 if that is still to be found out.
  Follower(Network& network, Member member, Index held, Time now);

  void on_message(const Message& message, const Log& log, Time now);  // of the primary's term
  void on_pulse(const Pulse& pulse, Time now);
  void on_link_lost(Lane lane, Loss loss);
  void give_up(std::string reason);  // for the rest of the term
  // It is on the last primary's host, and so must soon grant a lease. If that fell silent, it is late
  // already.
  void put_on_trial(bool fell_silent);
  void forgive(Duration stall);
  void on_rejoined(Time now);
  void rest_until(Time time);  // it counts as heard until then, but grants no lease

  void send_entries(const Log& log, const Heartbeat& heartbeat, Index digest_at, Time now);
  void keep_waiting(Time now) { progressed_ = now; }  // in place of that, and not its fault
  void send_heartbeat(const Heartbeat& heartbeat, Time now);
  Time hurried_heartbeat_due() const;
  Time pulse_due() const;
  Pulse take_pulse(const Heartbeat& heartbeat, Time now) {
    return gauge_.take_pulse(heartbeat, is_lease_overdue(now), now);
  }

  std::optional<Failure> failure(Time now, Duration patience) const;
  bool is_broken() const { return broken_.has_value(); }
  bool has_lost_copy() const { return broken_ && has_lost_copy_; }  // by its own word
  bool is_down() const { return broken_ || gone_ || is_suspect_; }  // and not just slow or silent
  bool may_be_restarting() const { return gone_ && !broken_ && !is_on_trial_; }
  bool is_silent(Time now, Duration patience) const { return gauge_.silence(heard_, now) >= patience; }
  bool within_lease(Time now) const;  // it has reconciled, and answered something sent that recently
  Time lease_end() const;
  bool answers(Time now) const;  // the same, or it has just done so, and still outwaits the last term's lease
  bool has_reconciled() const { return reconciled_; }
  bool has_caught_up(const Log& log) const;  // about as far as one in sync is

  const Member& member() const { return member_; }  // with the boot that `held` is of
  Index held() const { return held_; }
  Index logged() const { return logged_; }  // these three as in an Ack
  Index dropped() const { return dropped_; }
  bool has_failed_stopgap() const { return has_failed_stopgap_; }
  Time progressed() const { return progressed_; }
  Time spoke() const { return std::max(heard_, pulsed_); }  // though it may hear nothing itself
  bool has_just_returned(Time now) const { return now - returned_ < kLease; }  // from a long silence
  Readiness readiness() const { return readiness_; }
  bool ready() const {
    return readiness_ == Readiness::kReady || readiness_ == Readiness::kSlowLink ||
           readiness_ == Readiness::kNoLog || paths_.is_witness_path_poor();
  }
  PoorPaths& paths() { return paths_; }
  const PoorPaths& paths() const { return paths_; }
  void on_missed_by_gateway(Time now) { missed_until_ = now + kGatewayAbsentAfter; }
  bool is_missed_by_gateway(Time now) const { return now < missed_until_; }
  bool hardly_runs(Time now) const;
  bool may_stall_again(Time now) const { return slowness_.may_recur(now); }
  bool has_lost_address() const;  // a standby's host has long been unable to serve it
  bool stays_slow() const { return slowness_.lasts(); }
  bool is_too_slow(Time now) const;  // to stay in sync
  bool wanted() const { return wanted_; }
  const pacing::Allowance& allowance() const { return allowance_; }
  void excuse_delays(bool are_excused) { allowance_.excuse_delays(are_excused); }
  LinkGauge& gauge() { return gauge_; }
  const LinkGauge& gauge() const { return gauge_; }
  bool link_stays_short(Time now) const;  // and not only in a burst
  bool has_slow_link() const { return arrears_.show_slow_link() || readiness_ == Readiness::kSlowLink; }
  bool has_short_link(Time now) const;  // by any recent sign
  bool waits_for_credit() const { return next_ == held_ + 1; }
  bool waits_for_delivery() const { return starved_ && held_ < undelivered_; }
  bool gets_no_entry(const Log& log,
                     Time now) const;  // though it answers, and no queue or rate explains that
  bool takes_entries() const { return takes_entries_; }
  bool is_writing() const { return is_writing_; }  // by its last word
  uint64_t unsent_bytes(const Log& log) const;

  // Its standing in the set (R3). The primary waits for it while any of these holds.
  bool recorded = false;  // as in sync
  bool proposed = false;  // by a swap that is not settled
  Index barrier = 0;      // if not 0, it is joining, and is proposed once the new set holds this entry
  bool leaving = false;   // a swap that is not settled would drop it, with no successor
  bool awaited() const { return recorded || proposed || barrier != 0; }
  Lag lag;
  bool is_lagging() const { return lag.lasts(); }
  bool is_named() const { return recorded || is_lagging(); }
  bool is_current() const { return recorded || lag.is_brief(); }  // and so worth a command's wait
  Lateness lateness;
  bool is_overdue = false;     // by that, so it should step aside
  Duration overdue_after{};    // the wait that last made it so
  bool has_successor = false;  // it stays slow, and another is being filled in its place
  std::string evicted_for;     // if not empty, a swap should drop this standby, though it is well (R15)

 private:
  void on_ack(const Ack& ack, const Log& log, Time now);
  bool is_lease_overdue(Time now) const { return !within_lease(now) && now >= rested_ + kLease; }
  uint64_t in_flight_bytes(const Log& log) const;
  bool waits_for_link(const Log& log, Time now) const;
  void on_opened(const Opened& opened, const Log& log, Time now);
  void on_refusal(const Refusal& refusal, Time now);

  Network* network_;
  Member member_;
  Index held_;
  Index logged_ = 0;
  Index dropped_ = 0;
  bool has_failed_stopgap_ = false;
  Index next_ = 0;         // to send; 0 until it has answered an Open
  Index undelivered_ = 0;  // the last that was sent when it said that overdue entries had not come
  pacing::Allowance allowance_;
  LinkGauge gauge_;
  Arrears arrears_;
  Slowness slowness_;
  bool reconciled_ = false;
  Readiness readiness_ = Readiness::kNoGuest;
  PoorPaths paths_;
  bool wanted_ = false;
  Time missed_until_{};
  bool starved_ = false;  // it has stored all that reached it, so any delay is the link's
  bool is_writing_ = false;
  bool takes_entries_ = true;
  bool gone_ = false;
  bool is_suspect_ = false;    // until it answers
  bool is_on_trial_ = false;   // until it answers in time
  bool answers_late_ = false;  // on trial
  std::optional<std::string> broken_;
  bool has_lost_copy_ = false;
  bool may_reopen_ = false;  // it is a witness, and only its own disk broke it
  Time lease_from_{};
  Time could_serve_at_{};  // the address
  Time heard_;
  Time pulsed_{};
  Time progressed_;
  Time returned_{};
  Time rested_{};
  Time fed_{};  // when it last stopped being starved
  Time window_shut_{};
  Time lacked_credit_{};
  Time lacked_credit_since_{};  // with no long break
  Time beaten_{};               // when its last heartbeat was sent
  Time own_stall_{};            // about when this primary last stalled
  Time next_open_{};
};

}  // namespace ccr::protocol
