#include "protocol/replication/handback.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kResendAfter = 500ms;    // in which the witness has stored nothing
constexpr Duration kRestAfterRefusal = 3s;  // a witness that has failed reopens only once it is left alone

}  // namespace

Handback::Handback(const Context& context, BridgeSummary summary, Time now)
    : context_(context), summary_(std::move(summary)), started_(now), heard_(now) {
  const Member* standby = context.record().replica(Role::kStandby);  // as its files remember
  if (standby != nullptr && standby->host == context.self.host) standby_ = standby->id;
}

// A swap that names a bridge follows that bridge's first entry of the term, and cannot apply in a later one.
// One that names a mirror keeps the standby that wrote it.
bool Handback::is_out_of_use() const {
  const Record& record = context_.record();
  return !is_named() && (record.term > summary_.term() || (standby_ != 0 && !record.has_replica(standby_)));
}

// A second read must agree: while the first was on its way, a recovery may have named this bridge again.
bool Handback::is_over() const {
  const RecordKeeper& keeper = context_.keeper;
  return unnamed_since_ && keeper.read_since(*unnamed_since_) && keeper.fault().empty();
}

void Handback::on_message(PeerId from, const Message& message, Time now) {
  if (!is_named()) return;
  const auto* answer = std::get_if<Answer>(&message);
  if (answer == nullptr) return from == witness().id ? on_witness_message(message, now) : void();
  if (from == witness().id) {
    invited_ |= answer->term == term_ && !answer->hears_primary;
  } else if (answer->hears_primary) {
    heard_ = now;
  }
}

void Handback::on_witness_message(const Message& message, Time now) {
  std::visit(Overloaded{
                 [&](const Opened& opened) {
                   if (opened.term != term_ || sent_) return;
                   sent_ = opened.last;
                   next_open_ = now + kResendAfter;
                 },
                 [&](const Ack& ack) {
                   if (ack.term != term_ || !ack.reconciled || ack.stored <= stored_) return;
                   stored_ = ack.stored;
                   next_open_ = now + kResendAfter;
                 },
                 [&](const Refusal& refusal) { on_refusal(refusal, now); },
                 [](const auto&) {},
             },
             message);
}

void Handback::on_refusal(const Refusal& refusal, Time now) {
  if (refusal.cause == Refusal::Cause::kNewerTerm) return context_.keeper.refresh();
  rolled_back_ |= refusal.cause == Refusal::Cause::kAhead;
  report(rolled_back_ ? "it was rolled back"
                      : fmt::format("the witness on {} cannot go on: {}", witness().host, refusal.reason));
  next_feed_ = now + kRestAfterRefusal;
}

void Handback::on_read(const Result<std::vector<Entry>>& entries, Time now) {
  reading_ = false;
  if (!entries) {
    sent_.reset();
    return report(entries.error().message);
  }
  if (!feeding_ || !is_named() || !sent_ || entries->front().position.index != *sent_ + 1) return;
  const Heartbeat heartbeat{.term = term_,
                            .stamp = static_cast<uint64_t>(now.time_since_epoch().count()),
                            .released = summary_.released,
                            .record_version = context_.record().version};
  for (const Entry& entry : *entries)
    context_.network.send(witness().id, Lane::kData, Append{.heartbeat = heartbeat, .entry = entry});
  sent_ = entries->back().position.index;
  next_open_ = now + kResendAfter;
}

void Handback::report(const std::string& cause) {
  const std::string problem = std::string(kHandbackFailed) + cause;
  if (std::exchange(problem_, problem) != problem) context_.environment.note(problem);
}

// A live primary or standby is the better source. Deposing one costs only time: while the record names this
// bridge, nothing is released that it lacks.
Time Handback::tick(Time now) {
  const Record& record = context_.record();
  if (!is_out_of_use()) {
    unnamed_since_.reset();
  } else if (!unnamed_since_) {
    unnamed_since_ = now;
    context_.keeper.refresh();
  }
  if (!is_named() || !context_.keeper.read_since(started_) || !record.halted.empty())
    return now + kReopenAfter;
  if (std::exchange(term_, record.term) != record.term) {
    heard_ = now;
    invited_ = false;
  }
  if (rolled_back_ && record.primary.id == 0 && record.replicas.empty()) halt(now);
  if (now >= next_question_) ask_around(now);
  if (invited_ && now >= next_feed_ && now - heard_ >= kTakeOverAloneAfter) {
    feed(now);
  } else {
    feeding_ = false;
  }
  return now + kHeartbeatInterval;
}

// A recovery has staked all on this bridge, and must be told to choose again.
void Handback::halt(Time now) {
  if (!context_.keeper.can_propose(now)) return;
  Record record = context_.record();
  record.halted = "the disk of the bridge was rolled back; `ccr recover --force` accepts the loss";
  record.replies_lost = true;
  context_.keeper.propose(std::move(record), now);
}

void Handback::ask_around(Time now) {
  next_question_ = now + kReopenAfter;
  for (const Member& member : context_.record().members()) {
    context_.network.connect(member);
    context_.network.send(member.id, Lane::kProbe, Ask{term_});
  }
}

// One read's worth of entries is under way at a time. A witness that stalls is asked where it stands.
void Handback::feed(Time now) {
  const bool begins = !std::exchange(feeding_, true);
  if (begins) context_.environment.note("handing the bridge back to witness " + witness().host);
  if (begins || (now >= next_open_ && !reading_)) {
    sent_ = stored_ = std::nullopt;
    next_open_ = now + kReopenAfter;
    context_.network.send(witness().id, Lane::kData, Open{term_, summary_.history});
  }
  if (stored_ >= summary_.last_needed()) return record_witness(now);
  if (sent_ && stored_ >= sent_ && !std::exchange(reading_, true)) context_.environment.read_bridge(*sent_);
}

void Handback::record_witness(Time now) {
  problem_.clear();
  if (!context_.keeper.can_propose(now)) return;
  Record record = context_.record();
  std::erase_if(record.replicas, [&](const Member& replica) { return replica.role == Role::kWitness; });
  record.replicas.push_back(witness());
  record.bridge.reset();
  record.primary = {};
  record.term += 1;
  record.settled = false;
  context_.keeper.propose(std::move(record), now);
}

}  // namespace ccr::protocol
