#include "protocol/liveness/suspicion.h"

#include "protocol/liveness/poor_paths.h"
#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kQuestionInterval = 3ms;
constexpr Duration kAskAhead = 25ms;  // of a takeover that is early
constexpr Duration kReadRecordAfter = 100ms;
constexpr Duration kLookAfter = 2 * kHeartbeatInterval;
// A primary that is cut off one way repeats packets too, and its failover must stay well within a second.
constexpr Duration kTakeOverSenderAfter = 600ms;
// Pulses come through a queue. So once the witness too has had none for this long, no strain excuses that.
constexpr Duration kTakeOverStrainedAfter = 700ms;
// A stall shows only as a tick that comes late. So after a sign of one, ticks come closer together.
constexpr Duration kSuspiciousDelay = 10ms;
constexpr Duration kWatchFor = 1s;
constexpr Duration kWatchInterval = 5ms;

}  // namespace

void Suspicion::on_heartbeat(const Heartbeat& heartbeat, Time now) {
  // Another term's stamps are from another clock, and the record may lag behind them or be ahead.
  const bool is_current = heartbeat.term == context_.record().term;
  if (const Time sent = time_of(heartbeat.stamp); is_current && delay_.on_message(sent, now)) {
    last_delay_ = delay_.of(sent, now);
    if (last_delay_ >= kSuspiciousDelay) watches_until_ = now + kWatchFor;
    if (last_delay_ > kLeaseOutwait)
      context_.environment.late_arrivals().add(context_.record().primary.host, now);
  }
  packets_.reset();
  still_sends_ = false;
  stuck_ = heartbeat.stuck;
  if (stuck_) return end_rest();
  knocker_.on_heartbeat(heartbeat, now - heard_, now);
  spoke_ = heard_ = now;
  gone_ = witness_answered_ = has_read_record_ = false;
  probed_since_.reset();
  witness_agreed_.reset();
  precedence_.on_primary_heard();
  yielded_ = heartbeat.yield;
}

// Only a pulse can strain the path. A late heartbeat may have been repeated by the machine of a frozen
// primary.
bool Suspicion::on_pulse(const Pulse& pulse, Time now) {
  if (pulse.stamp <= pulse_stamp_) return false;
  pulse_stamp_ = pulse.stamp;
  const bool is_late = delay_.of(time_of(pulse.stamp), pulse.arrived) > kLeaseOutwait;
  if (is_late || pulse.kind == Pulse::Kind::kQueued) strain_.renew(now);
  // It may have been overtaken by the news that its sender is gone.
  if (!gone_)
    on_heartbeat({.term = pulse.term,
                  .stamp = pulse.stamp,
                  .stuck = pulse.kind == Pulse::Kind::kStuck,
                  .yield = yielded_},
                 now);
  // The echo of one that has waited here would pass a stall off as a queue.
  return now - pulse.arrived < kUsualDelay;
}

void Suspicion::on_host_runs(CopyId primary, const Pulse& answer, Time now) {
  if (primary == context_.record().primary.id) knocker_.on_answer(answer.kind == Pulse::Kind::kHostRuns, now);
}

Duration Suspicion::ask_after() const { return std::min(knocker_.patience() - kAskAhead, kAskWitnessAfter); }

void Suspicion::on_new_term(Time now) {
  rests_until_.reset();
  knocker_.on_new_term();
  pulse_stamp_ = 0;
  spoke_ = heard_ = now;
  delay_ = {};
  last_delay_ = {};
  strain_ = {};
  witness_agreed_.reset();
  precedence_.on_primary_heard();
  packets_.reset();
  probed_since_.reset();
  still_sends_ = stuck_ = probing_ = gone_ = yielded_ = witness_answered_ = false;
}

void Suspicion::on_answer(PeerId from, const Answer& answer, Time now) {
  const Record& record = context_.record();
  witness_check_.on_answer(from);
  if (answer.term != record.term) return;
  if (from == record.primary.id) {
    probing_ = false;
  } else if (context_.self.role == Role::kWitness && !record.has_laggard(from)) {
    // A witness on the primary's host is not told that the primary is stuck.
    const auto is_beside_primary = [&](const Member& one) {
      return one.id == from && one.host == record.primary.host;
    };
    const bool is_misled = stuck_ && std::ranges::any_of(record.replicas, is_beside_primary);
    precedence_.on_answer(from, answer.hears_primary && !is_misled, now);
  } else if (const Member* second = second_opinion();
             context_.self.role == Role::kStandby || (second != nullptr && second->id == from)) {
    on_witness_answer(answer.hears_primary, now);
  }
}

// On a host that keeps stalling, the silence would take seconds to add up. So once the witness has agreed for
// long enough, this copy's stalls excuse the primary no more.
void Suspicion::on_witness_answer(bool hears_primary, Time now) {
  witness_answered_ |= now - spoke_ >= ask_after();  // an earlier answer may be from before a cut
  if (hears_primary) return witness_agreed_.reset();
  witness_agreed_ = witness_agreed_.value_or(now);
  if (next_question_ - *witness_agreed_ >= kAskWitnessAfter) heard_ = spoke_;
}

void Suspicion::on_link_lost(PeerId peer, Lane lane, Loss loss) {
  if (peer != context_.record().primary.id) return end_rest();
  end_rest(Lane::kProbe);
  gone_ |= lane == Lane::kProbe && loss == Loss::kGone;
  probing_ = !gone_ && (probing_ || loss == Loss::kClosed);
  if (probing_) next_question_ = {};
}

void Suspicion::forgive(Duration stall) {
  heard_ += stall;
  addressed_ += stall;
  if (stall >= kOutageAfter) outage_until_ = heard_ + kOutageAfter;
  if (rests_until_) *rests_until_ += stall;
  watches_until_ = heard_ + kWatchFor;
  delay_.forgive(stall);
}

void Suspicion::ask(const Member& member) {
  context_.network.connect(member);
  context_.network.send(member.id, Lane::kProbe, Ask{context_.record().term});
}

void Suspicion::check_witness(Time now) {
  const CopyId before = witness_check_.target();
  witness_check_.tick(context_.network, context_.record(), now);
  if (witness_check_.target() != before) context_.network.disconnect(before);
}

// A standby asks the far witness, and that asks a standby which lags. A witness in the primary's process
// falls silent only with it.
const Member* Suspicion::second_opinion() const {
  const Record& record = context_.record();
  if (context_.self.role == Role::kWitness) {
    const auto standby = std::ranges::find(record.lagging, Role::kStandby, &Member::role);
    return standby != record.lagging.end() && record.is_far_witness(context_.self.id) ? &*standby : nullptr;
  }
  const Member* witness = record.replica(Role::kWitness);
  return witness != nullptr && witness->host == record.primary.host ? nullptr : witness;
}

// On a link that has just shrunk, the first pulse may stand behind large entries for this copy or a
// neighbour. The machine of a dead or frozen primary soon sends nothing.
void Suspicion::look_for_packets(Time now) {
  const Member& primary = context_.record().primary;
  LateArrivals& arrivals = context_.environment.late_arrivals();
  const uint64_t packets = context_.network.arrived_packets(primary.id);
  if (packets > std::exchange(packets_, packets).value_or(packets)) arrivals.add_packets(primary.host, now);
  still_sends_ |= arrivals.explain(heard_, now, primary.host) ||
                  arrivals.had_packets(primary.host, heard_ + kAskWitnessAfter / 2);
}

// The primary would drop this replica before its first pulse had come through a deep queue.
void Suspicion::excuse_itself(Time now) {
  const Record& record = context_.record();
  if (now - heard_ < kAskWitnessAfter || now - heard_ >= kTakeOverAloneAfter) return;
  if (record.primary.id == 0 || now < swamped_ + kReopenAfter) return;
  if (!context_.environment.late_arrivals().explain(heard_ - last_delay_, now)) return;
  swamped_ = now;
  context_.environment.send_pulse(record.primary, {Pulse::Kind::kSwamped, record.term, stamp_of(now)});
}

// The primary's last swap may have set the standby aside, which makes it the far witness's turn.
void Suspicion::read_record_once() {
  if (context_.record().is_far_witness(context_.self.id) && !std::exchange(has_read_record_, true))
    context_.keeper.refresh();
}

Readiness Suspicion::reach(Time now) const {
  if (!context_.keeper.panel().has_quorum_without(context_.record().primary.host))
    return Readiness::kNoNotaries;
  if (context_.keeper.is_cut_off(now) || context_.keeper.is_slow()) return Readiness::kNoEtcd;
  const bool misses_witness = context_.record().has_replica(witness_check_.unreachable());
  if (misses_witness) return Readiness::kNoWitness;
  const bool is_current = context_.record().has_replica(witness_check_.target());
  const Readiness by_path = is_current ? readiness_with(witness_check_.path()) : Readiness::kReady;
  return by_path == Readiness::kReady && strain_.lasts_at(now) ? Readiness::kSlowLink : by_path;
}

Time Suspicion::next_watch(Time now) const {
  return now + (now < watches_until_ ? kWatchInterval : kReopenAfter);
}

// One that has just stepped aside may turn out to be behind a queue. And the primary's last swap, of which no
// heartbeat has told, may have named this copy.
Time Suspicion::tick_unrecorded(Time now) {
  if (now - heard_ >= kReadRecordAfter && !std::exchange(has_read_record_, true)) context_.keeper.refresh();
  if (context_.record().has_laggard(context_.self.id)) excuse_itself(now);
  return next_watch(now);
}

Time Suspicion::tick(Time now) {
  if (rests_until_) return now < watches_until_ ? next_watch(now) : *rests_until_;
  const Duration gap = now - heard_;
  if (probing_) probed_since_ = probed_since_.value_or(now);
  if (probing_ && gap >= kTakeOverAfter && now - *probed_since_ >= kReopenAfter) probing_ = false;
  const Member* witness = second_opinion();
  const bool relies_on_witness = witness != nullptr;
  if (relies_on_witness && context_.self.role == Role::kStandby) check_witness(now);
  if (context_.self.role == Role::kWitness && gap >= kTakeOverAfter) precedence_.ask_around(now);
  if (gap >= kReadRecordAfter) read_record_once();
  if (gap >= kLookAfter && gap < kTakeOverAloneAfter && !stuck_) look_for_packets(now);
  excuse_itself(now);
  const Time next_knock = relies_on_witness ? knocker_.tick(gap, now) : Time::max();
  const Duration until_overdue = ask_after() - (now - spoke_);
  const bool consults =
      relies_on_witness && !gone_ && until_overdue <= 0ns && silence(now) < kTakeOverAloneAfter;
  if (!probing_ && !consults) {
    const Time look = gap < kLookAfter ? std::min(heard_ + kLookAfter, next_watch(now)) : now + kReopenAfter;
    return std::min({look, next_knock, until_overdue > 0ns ? now + until_overdue : Time::max()});
  }
  if (now >= next_question_) {
    const Duration usual = strain_.lasts_at(now) ? kReopenAfter / 2 : kRetryInterval / 2;  // a full link
    next_question_ = now + (probing_ || gap < kAskWitnessAfter ? kQuestionInterval : usual);
    if (probing_) ask(context_.record().primary);
    if (consults) ask(*witness);
    const bool may_catch = context_.self.role == Role::kStandby && context_.record().spec.has_address();
    if (consults && may_catch && !context_.keeper.read_since(heard_ + ask_after())) context_.keeper.refresh();
  }
  return std::min(next_question_, next_knock);
}

std::string Suspicion::verdict(Time now) const {
  const Record& record = context_.record();
  const bool is_standby = context_.self.role == Role::kStandby;
  const bool has_standby = record.replica(Role::kStandby) != nullptr;
  const bool follows_witness =
      !is_standby && record.has_replica(context_.self.id) && !record.is_far_witness(context_.self.id);
  const bool goes_first = is_standby || (!has_standby && !follows_witness);
  if (goes_first && record.primary.id == 0) return "the record was recovered";
  if (goes_first && gone_) return fmt::format("the process of primary {} is gone", record.primary.host);
  if (is_standby && yielded_) return "a switchover was asked for";

  const bool confirmed = second_opinion() == nullptr ? is_standby : witness_agreed_.has_value();
  const Duration agreed = still_sends_ ? kTakeOverSenderAfter : knocker_.patience();
  const Duration in_turn = kRestoreAfter + (has_standby && follows_witness ? kTakeOverAloneAfter : 0ms);
  const Duration patience = confirmed ? agreed : goes_first ? kTakeOverAloneAfter : in_turn;
  // It has strained the path at the primary's end, which therefore has not dropped it.
  const bool is_excused = !confirmed && swamped_ > heard_;
  // A queue on this copy's path alone does not explain the witness's silence.
  const bool outweighs_strain = confirmed && witness_agreed_ && now - heard_ >= kTakeOverSenderAfter;
  if (!outweighs_strain && (is_excused ? now - heard_ - kStrainFor : silence(now)) < patience) return "";
  return fmt::format("primary {} was silent for {} ms", record.primary.host, (now - spoke_) / 1ms);
}

// A primary that rests lets its lease lapse, and so could not tell that it must claim its address again. One
// that has halted has no lease to claim it with.
bool Suspicion::expects_takeover(Time now) const {
  if (!context_.record().halted.empty() || !context_.keeper.read_since(heard_ + ask_after())) return false;
  const bool is_silent = hears_nothing() && !stuck_ && !still_sends_ && !was_resting_;
  return is_silent && witness_agreed_ && silence(now) >= std::min(knocker_.patience(), kAskWitnessAfter) &&
         now - heard_ < kOutageAfter;
}

bool Suspicion::hears_primary(PeerId asker, const Ask& ask, bool is_whole, Time now) const {
  const Record& record = context_.record();
  const bool is_standby = context_.self.role == Role::kStandby;
  // A standby may not know yet that it lags, and finds that out as it tries to take over.
  const auto is_asking_standby = [&](const Member& one) {
    return one.id == asker && one.role == Role::kStandby;
  };
  const bool standby_asks = std::ranges::any_of(record.replicas, is_asking_standby) ||
                            std::ranges::any_of(record.lagging, is_asking_standby);
  if (!standby_asks && !record.has_replica(asker)) {
    // A witness's "no" is an invitation, so it must know the term. A standby's only gives way to a bridge,
    // which one that cannot read the record must do too.
    const bool is_behind = !is_standby && ask.term > record.term;
    return is_behind || ask.term < record.term || verdict(now).empty();
  }
  if (!is_standby && record.is_far_witness(asker)) return !gone_ && now - heard_ < kTakeOverAfter;
  // To a witness whose turn comes later, "yes" means that this copy can go on by itself.
  if (!standby_asks && !record.has_laggard(context_.self.id))
    return is_whole && (verdict(now).empty() || context_.keeper.read_since(now - kRestoreAfter));
  // A queue may hold only packets for this host, and the standby then has no sign of it.
  const Duration lately = still_sends_ ? kTakeOverSenderAfter : kAskWitnessAfter - 2 * kHeartbeatInterval;
  if (gone_ || now - heard_ >= kTakeOverStrainedAfter) return false;
  return (stuck_ ? now - heard_ : silence(now)) < lately;
}

}  // namespace ccr::protocol
