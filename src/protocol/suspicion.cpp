#include "protocol/suspicion.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kQuestionInterval = 3ms;
constexpr Duration kCountPacketsAfter = 2 * kHeartbeatInterval;
// A stall shows only as a tick that comes late. So after a sign of one, ticks come closer together.
constexpr Duration kSuspiciousDelay = 10ms;
constexpr Duration kWatchFor = 1s;
constexpr Duration kWatchInterval = 5ms;

}  // namespace

void Suspicion::on_heartbeat(const Heartbeat& heartbeat, Time now) {
  hear(heartbeat, now);
  if (heartbeat.stuck) congestion_.on_link_clear();  // the link brought that, so it is not the cause
}

void Suspicion::hear(const Heartbeat& heartbeat, Time now) {
  congestion_.on_heartbeat(heartbeat, now);
  if (congestion_.is_late()) context_.environment.late_arrivals().add(context_.record().primary.host, now);
  if (congestion_.delay() >= kSuspiciousDelay) watches_until_ = now + kWatchFor;
  if (heartbeat.stuck) return;
  heard_ = now;
  sees_queue_ = gone_ = witness_agrees_ = witness_answered_ = false;
  first_chance_.reset();
  yielded_ = heartbeat.yield;
}

bool Suspicion::on_pulse(const Pulse& pulse, Time now) {
  if (pulse.stamp <= pulse_stamp_) return false;
  pulse_stamp_ = pulse.stamp;
  if (pulse.kind == Pulse::Kind::kQueued) congestion_.on_queued_pulse(pulse.stamp, now);
  // It may have been overtaken by the news that its sender is gone.
  if (!gone_)
    hear({.stamp = pulse.stamp, .stuck = pulse.kind == Pulse::Kind::kStuck, .yield = yielded_}, now);
  return true;
}

void Suspicion::on_new_term(Time now) {
  pulse_stamp_ = 0;
  heard_ = now;
  congestion_ = {};
  first_chance_.reset();
  sees_queue_ = probing_ = gone_ = yielded_ = witness_agrees_ = witness_answered_ = false;
}

void Suspicion::on_answer(PeerId from, const Answer& answer, Time now) {
  const Record& record = context_.record();
  witness_check_.on_answer(from);
  if (answer.term != record.term) return;
  if (from == record.primary.id) {
    probing_ = false;
  } else if (context_.self.role == Role::kWitness) {
    standby_goes_first_until_ = answer.hears_primary ? now + kRestoreAfter : now;
  } else {
    witness_answered_ = true;
    witness_agrees_ = !answer.hears_primary;
  }
}

void Suspicion::on_link_lost(PeerId peer, Lane lane, Loss loss) {
  if (peer != context_.record().primary.id) return;
  gone_ |= lane == Lane::kProbe && loss == Loss::kGone;
  probing_ = !gone_ && (probing_ || loss == Loss::kClosed);
}

void Suspicion::forgive(Duration stall) {
  heard_ += stall;
  addressed_ += stall;
  watches_until_ = heard_ + kWatchFor;
  congestion_.forgive(stall);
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

// The question goes over the link that the standby keeps to its witness.
void Suspicion::check_standby(Time now) {
  if (context_.keeper.is_in_doubt(now)) first_chance_.reset();
  const Member* standby = context_.record().replica(Role::kStandby);
  if (standby == nullptr || now < next_question_) return;
  next_question_ = now + kReopenAfter;
  context_.network.send(standby->id, Lane::kProbe, Ask{context_.record().term});
}

// The standby may be slower because it has seen a queue, or has found etcd again later.
bool Suspicion::gives_way_to_standby(Time now) {
  first_chance_ = first_chance_.value_or(now);
  return now < std::min(standby_goes_first_until_, *first_chance_ + kObjectionTime);
}

void Suspicion::look_for_queue(Time now) {
  const Member& primary = context_.record().primary;
  LateArrivals& arrivals = context_.environment.late_arrivals();
  if (arrivals.explain(heard_, now, primary.host) ||
      arrivals.had_packets(primary.host, heard_ + kAskWitnessAfter / 2)) {
    congestion_.on_queue_seen(now);
    sees_queue_ = true;
  }
  if (congestion_.on_silence(context_.network.arrived_packets(primary.id)))
    arrivals.add_packets(primary.host, now);
}

// The primary would drop this replica before its first pulse had come through the queue.
void Suspicion::excuse_itself(Time now) {
  const Record& record = context_.record();
  if (record.primary.id == 0 || now < swamped_ + kReopenAfter) return;
  if (!context_.environment.late_arrivals().explain(heard_ - congestion_.delay(), now)) return;
  swamped_ = now;
  context_.environment.send_pulse(record.primary, {Pulse::Kind::kSwamped, record.term, stamp_of(now)});
}

Readiness Suspicion::reach(Time now) const {
  if (context_.keeper.is_cut_off(now)) return Readiness::kNoEtcd;
  const bool misses_witness = context_.record().has_replica(witness_check_.unreachable());
  return misses_witness ? Readiness::kNoWitness : Readiness::kReady;
}

Time Suspicion::next_watch(Time now) const {
  return now + (now < watches_until_ ? kWatchInterval : kReopenAfter);
}

Time Suspicion::tick(Time now) {
  const Duration silence = now - heard_;
  if (silence >= kTakeOverAfter) probing_ = false;
  const Member* witness = context_.record().replica(Role::kWitness);
  const bool relies_on_witness = context_.self.role == Role::kStandby && witness != nullptr;
  if (relies_on_witness) check_witness(now);
  if (context_.self.role == Role::kWitness && silence >= kTakeOverAfter) check_standby(now);
  if (silence >= kCountPacketsAfter && silence < kTakeOverAloneAfter) {
    look_for_queue(now);
  }
  const bool is_overdue = silence >= kAskWitnessAfter && silence < kTakeOverAloneAfter;
  if (is_overdue) excuse_itself(now);
  const bool consults = relies_on_witness && is_overdue;
  if (!probing_ && !consults) {
    if (silence < kCountPacketsAfter) return std::min(heard_ + kCountPacketsAfter, next_watch(now));
    return silence < kAskWitnessAfter ? heard_ + kAskWitnessAfter : now + kReopenAfter;
  }
  if (now >= next_question_) {
    next_question_ = now + (probing_ ? kQuestionInterval : kRetryInterval / 2);
    if (probing_) ask(context_.record().primary);
    if (consults) ask(*witness);
  }
  return next_question_;
}

std::string Suspicion::verdict(Time now) const {
  const Record& record = context_.record();
  const Duration silence = now - heard_;
  const bool is_standby = context_.self.role == Role::kStandby;
  const bool goes_first = is_standby || record.replica(Role::kStandby) == nullptr;
  if (goes_first && record.primary.id == 0) return "the record was recovered";
  if (goes_first && gone_) return fmt::format("the process of primary {} is gone", record.primary.host);
  if (is_standby && yielded_) return "a switchover was asked for";

  const bool confirmed = is_standby && (witness_agrees_ || record.replica(Role::kWitness) == nullptr);
  const Duration patience = confirmed    ? congestion_.patience()
                            : goes_first ? kTakeOverAloneAfter
                                         : kRestoreAfter;
  // A primary that was told of a queue has not dropped this replica.
  const bool has_excused_itself = !confirmed && swamped_ > heard_;
  if (silence < patience + (has_excused_itself ? kReprieve : congestion_.reprieve())) return "";
  return fmt::format("primary {} was silent for {} ms", record.primary.host, silence / 1ms);
}

bool Suspicion::hears_primary(PeerId asker, const Ask& ask, bool is_whole, Time now) const {
  const Record& record = context_.record();
  const bool is_standby = context_.self.role == Role::kStandby;
  if (!record.has_replica(asker)) {
    // A witness's "no" is an invitation, so it must know the term. A standby's only gives way to a bridge,
    // which one that cannot read the record must do too.
    const bool is_behind = !is_standby && ask.term > record.term;
    return is_behind || ask.term < record.term || verdict(now).empty();
  }
  // To a witness, "yes" means that the standby goes first.
  if (is_standby)
    return is_whole && (verdict(now).empty() || context_.keeper.read_since(now - kRestoreAfter));
  // A queue may hold only packets for this host, and the standby then has no sign of it.
  const Duration lately = sees_queue_ && !congestion_.is_stuck() ? congestion_.patience()
                                                                 : kAskWitnessAfter - 2 * kHeartbeatInterval;
  return !gone_ && now - heard_ < lately;
}

}  // namespace ccr::protocol
