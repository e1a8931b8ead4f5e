#include "protocol/suspicion.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kQuestionInterval = 3ms;

}  // namespace

void Suspicion::on_heartbeat(const Heartbeat& heartbeat, Time now) {
  if (heartbeat.stuck) return;
  heard_ = now;
  gone_ = witness_agrees_ = false;
  yielded_ = heartbeat.yield;
}

void Suspicion::on_new_term(Time now) {
  heard_ = now;
  probing_ = gone_ = yielded_ = witness_agrees_ = false;
}

void Suspicion::on_answer(PeerId from, const Answer& answer) {
  const Record& record = context_.record();
  if (answer.term != record.term) return;
  if (from == record.primary.id) {
    probing_ = false;
  } else {
    witness_agrees_ = !answer.hears_primary;
  }
}

void Suspicion::on_link_lost(PeerId peer, Lane lane, Loss loss) {
  if (peer != context_.record().primary.id) return;
  gone_ |= lane == Lane::kProbe && loss == Loss::kGone;
  probing_ = !gone_ && (probing_ || loss == Loss::kClosed);
}

void Suspicion::ask(const Member& member) {
  context_.network.connect(member);
  context_.network.send(member.id, Lane::kProbe, Ask{context_.record().term});
}

Time Suspicion::tick(Time now) {
  const Duration silence = now - heard_;
  if (silence >= kTakeOverAfter) probing_ = false;
  const Member* witness = context_.record().replica(Role::kWitness);
  const bool consults = context_.self.role == Role::kStandby && witness != nullptr &&
                        silence >= kAskWitnessAfter && silence < kTakeOverAloneAfter;
  if (!probing_ && !consults)
    return silence < kAskWitnessAfter ? heard_ + kAskWitnessAfter : now + kReopenAfter;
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
  if (silence < (confirmed ? kTakeOverAfter : goes_first ? kTakeOverAloneAfter : kRestoreAfter)) return "";
  return fmt::format("primary {} was silent for {} ms", record.primary.host, silence / 1ms);
}

bool Suspicion::hears_primary(PeerId asker, const Ask& ask, Time now) const {
  if (!context_.record().has_replica(asker))
    return ask.term != context_.record().term || verdict(now).empty();
  return !gone_ && now - heard_ < kAskWitnessAfter - 2 * kHeartbeatInterval;
}

}  // namespace ccr::protocol
