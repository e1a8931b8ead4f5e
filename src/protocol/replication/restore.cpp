#include "protocol/replication/restore.h"

#include "protocol/replication/holding.h"
#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kAwaitWitnessesFor = 4 * kRestoreAfter;  // then another host may try to reach them

}  // namespace

Restore::Restore(const Context& context, Member inviter, Time now)
    : context_(context), source_(std::move(inviter)), heard_(now) {
  context_.network.connect(source_);
}

void Restore::on_message(PeerId from, const Message& message, Time now) {
  std::visit(Overloaded{
                 [&](const Ask& ask) { context_.network.send(from, Lane::kProbe, Answer{ask.term, true}); },
                 [&](const Answer& answer) {
                   invited_in_ = answer.hears_primary ? 0 : answer.term;
                   // Its disk is slow to take the term, and would be for the next one too. Only a standby can
                   // do better.
                   if (term_ != 0 && from == source_.id && now >= standby_heard_ + kRestoreAfter)
                     heard_ = now;
                 },
                 [&](const Ack& ack) { on_ack(from, ack, now); },
                 [&](const Refusal& refusal) {
                   if (refusal.term > term_ || from == source_.id) failure_ = "a replica refused it";
                 },
                 [](const auto&) {},
             },
             message);
}

// A witness that has not restarted holds all that was released. Of those that have, one may have gone back.
void Restore::on_ack(PeerId from, const Ack& ack, Time now) {
  const std::vector<Member> witnesses = context_.record().witnesses();
  const auto witness = std::ranges::find(witnesses, from, &Member::id);
  if (witness == witnesses.end()) standby_heard_ = now;
  if (witness == witnesses.end() || term_ == 0 || ack.term != term_) return;
  if (from == source_.id) heard_ = now;
  if (promised_) return;
  held_[from] = ack.whole;
  const Index doubled = std::max(ack.logged, witnesses.size() > 1 ? ack.dropped : 0);  // which was released
  // With no boot, `ccr recover` has named it, and it may be the only copy left.
  doubled_[from] = witness->boot != 0 && may_believe_doubled(context_.record()) ? doubled : 0;
  has_steady_source_ = ack.boot == witness->boot;
  has_steady_source_ ? fetch(*witness, now) : choose_latest(now);
}

void Restore::on_witness_lost(CopyId witness, Time now) {
  if (term_ == 0 || promised_) return;
  held_.try_emplace(witness);
  choose_latest(now);
}

std::vector<Member> Restore::awaited() const {
  if (term_ == 0 || promised_) return {};
  std::vector<Member> witnesses = context_.record().witnesses();
  std::erase_if(witnesses, [&](const Member& one) { return held_.contains(one.id); });
  return witnesses;
}

std::vector<Member> Restore::overdue(Time now) const {
  return !held_.empty() && now - won_at_ >= kTakeOverAfter ? awaited() : std::vector<Member>();
}

void Restore::choose_latest(Time now) {
  if (!awaited().empty()) return;
  const std::vector<Member> witnesses = context_.record().witnesses();
  const auto merit = [&](const Member& one) {
    return std::tuple(held_.at(one.id), one.host == context_.self.host, one.id == source_.id);
  };
  const auto latest = std::ranges::max_element(witnesses, {}, merit);
  if (latest != witnesses.end() && held_.at(latest->id)) fetch(*latest, now);
}

void Restore::fetch(const Member& witness, Time now) {
  source_ = witness;
  promised_ = held_.at(witness.id);
  heard_ = now;
  context_.environment.fetch(source_, term_);
}

void Restore::await_witnesses(Time now) {
  const std::vector<Member> silent = awaited();
  if (silent.empty() || !held_.contains(source_.id)) return;
  const bool standby_answers = now < standby_heard_ + kRestoreAfter;
  if (now - won_at_ >= (standby_answers ? kRestoreAfter : kAwaitWitnessesFor))
    failure_ = fmt::format("witness {} did not answer", silent.front().host);
  if (now < next_inquiry_) return;
  next_inquiry_ = now + kAskAfterWitnessInterval;
  for (const Member& witness : silent) context_.environment.ask_after_witness(witness);
}

void Restore::campaign(Time now) {
  const Record& record = context_.record();
  if (record.primary.id == context_.self.id) {
    term_ = record.term;
    won_at_ = heard_ = next_message_ = now;
    for (const Member& replica : record.replicas) context_.network.connect(replica);
  } else if (invited_in_ == record.term && record.has_replica(source_.id) && record.halted.empty() &&
             context_.keeper.can_propose(now)) {
    invited_in_ = 0;
    context_.keeper.propose(taken_over(record, context_.self), now);
  }
}

Time Restore::tick(Time now) {
  if (term_ == 0) campaign(now);
  const Record& record = context_.record();
  if (term_ != 0 && (record.term != term_ || record.primary.id != context_.self.id))
    failure_ = "another copy took over";
  if (now - heard_ >= kRestoreAfter && !context_.keeper.unsettled()) {
    failure_ = term_ == 0 ? "it was not needed" : "the witness stopped answering";
  }
  if (now < next_message_) return next_message_;
  next_message_ = now + kHeartbeatInterval;
  await_witnesses(now);
  if (term_ != 0 && failure_.empty()) {
    for (const Member& replica : record.replicas) {
      context_.network.send(replica.id, Lane::kControl,
                            Heartbeat{.term = term_, .record_version = record.version});
    }
  }
  if (term_ == 0 ? record.version != 0 : now - heard_ >= kTakeOverAfter)
    context_.network.send(source_.id, Lane::kProbe, Ask{record.term});
  return next_message_;
}

}  // namespace ccr::protocol
