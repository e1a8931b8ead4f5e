#include "protocol/node.h"

namespace ccr::protocol {

Node::Node(Environment& environment, Network& network, Member self, Record known, int64_t revision)
    : self_(std::move(self)),
      keeper_(environment, self_, std::move(known), revision),
      context_{environment, network, keeper_, self_} {}

void Node::start_as_first_primary(Time now, Streams streams) {
  become_primary({{Log(Position{.term = record().term}), std::move(streams)}}, now);
}

void Node::start_empty(Time now) { become_replica(std::nullopt, 0, now - kLeaseOutwait, now); }

void Node::start_from_disk(Term term, const Position& base, const std::vector<Position>& entries, Time now) {
  is_from_disk_ = true;
  Holding holding{.log = Log(base), .applied = base.index};
  for (const Position& position : entries) holding.log.append({position, holding.log.last().checksum, {}});
  become_replica(std::move(holding), term, now, now);
}

void Node::start_restoring(const Member& source, Time now) {
  restore_ = std::make_unique<Restore>(context_, source, now);
}

void Node::start_handing_back(BridgeSummary summary, Time now) {
  is_from_disk_ = true;
  handback_ = std::make_unique<Handback>(context_, std::move(summary), now);
}

void Node::become_replica(std::optional<Holding> holding, Term term, Time answered, Time now) {
  primary_.reset();
  replica_ = std::make_unique<Replica>(context_, std::move(holding), term, answered);
  suspicion_ = std::make_unique<Suspicion>(context_, now);
  takeover_ = std::make_unique<Takeover>(context_, *replica_);
}

void Node::become_primary(Inheritance inheritance, Time now) {
  inheritance.predecessor = std::exchange(predecessor_, {});
  inheritance.follows_outage =
      inheritance.restored_from != 0 || (suspicion_ && suspicion_->follows_outage(now));
  if (parting_) inheritance.guest_waits_until = restart_ration_.take(now);
  // No checkpoint shows whether a predecessor has published.
  const bool may_have_published = (replica_ || restore_) && !record().spec.publications.empty();
  has_served_nobody_ = (inheritance.holding.streams.progress() == 0 && !may_have_published) ||
                       (has_served_nobody_ && record().term == led_term_ + 1);
  takeover_.reset();
  replica_.reset();
  suspicion_.reset();
  restore_.reset();
  parting_.reset();
  self_.role = Role::kPrimary;
  led_term_ = record().term;
  context_.environment.note(fmt::format("became primary of term {} at epoch {}{}{}", led_term_,
                                        inheritance.holding.log.last().epoch,
                                        takeover_cause_.empty() ? "" : ": ", takeover_cause_));
  if (!repair_) repair_.emplace(context_);
  primary_ = std::make_unique<Primary>(context_, *repair_, std::move(inheritance), now);
}

void Node::end_repair() {
  if (repair_ && !repair_->recruits.empty()) context_.environment.cancel_resync();
  repair_.reset();
}

void Node::notice_stall(Time now) {
  const Duration stall = stall_meter_.on_call(now);
  if (stall > 0ns) {
    if (primary_) primary_->forgive(stall);
    if (suspicion_) suspicion_->forgive(stall);
    if (replica_) replica_->on_stall(stall);
  }
  if (suspicion_) suspicion_->watch_rest(now);
}

void Node::on_message(PeerId from, Lane lane, const Message& message, Time now) {
  notice_stall(now);
  if (const auto* roster = std::get_if<Roster>(&message)) return on_roster(from, roster->record, now);
  if (keeper_.is_unopened()) return;  // or a primary of 0.5.0 could release on its word
  if (succession_ && succession_->on_message(from, message, now)) return;
  if (primary_) return primary_->on_message(from, lane, message, now);
  if (!relocation_.lets_through(from, lane, message)) return;
  if (restore_) return restore_->on_message(from, message, now);
  if (handback_) return handback_->on_message(from, message, now);
  if (!relay_ || !relay_->on_message(from, message, now)) on_replica_message(from, lane, message, now);
}

void Node::on_roster(PeerId from, const Record& theirs, Time now) {
  if (rank_of(theirs) < rank_of(record())) context_.network.send(from, Lane::kProbe, Roster{record()});
  keeper_.hear_of(theirs, now);
}

void Node::on_noted(const Mark& mark, const Signature& signature, Time now) {
  notice_stall(now);
  if (signature.verdict != Signature::Verdict::kSigned) keeper_.on_note_refused(now);
  if (primary_) primary_->on_noted(mark, signature);
}

void Node::on_witness_lost(CopyId witness, Time now) {
  if (restore_) restore_->on_witness_lost(witness, now);
  if (suspicion_) suspicion_->precedence().on_answer(witness, false, now);
}

void Node::on_stopgap_written(Term term, const Result<>& outcome, Time now) {
  notice_stall(now);
  if (primary_) primary_->stopgap().on_written(term, outcome, now);
  if (replica_) replica_->on_stopgap_written(term, outcome, now);
}

Result<> Node::fence(Term term) {
  if (!replica_ && (!primary_ || primary_->term() > term)) return fail("the copy has another role by now");
  if (replica_) replica_->fence(term);
  if (primary_ && !primary_->stopping()) primary_->stop("a forced recovery has replaced it");
  return {};
}

// Only a swap lets a halted workload go on, and the caller deletes none that has had one since.
Result<> Node::withdraw() {
  if (!primary_ && (record().term != led_term_ || record().halted.empty()))
    return fail("it is not the primary");
  if (!has_served_nobody_ || (primary_ && primary_->has_served())) return fail("it has served clients");
  if (primary_) primary_->withdraw();
  return {};
}

Replica* Node::idle_witness(Time now) {
  const bool is_whole = replica_ && self_.role == Role::kWitness && replica_->is_complete();
  return is_whole && !replica_->is_following(now) && (!relay_ || relay_->is_over()) ? replica_.get()
                                                                                    : nullptr;
}

void Node::on_replica_message(PeerId from, Lane lane, const Message& message, Time now) {
  const auto admit = [&](const Heartbeat& heartbeat) {
    if (heartbeat.term >= record().term) suspicion_->on_addressed(now);
    if (!replica_->admit(from, lane, heartbeat.term, now)) return false;
    suspicion_->on_heartbeat(heartbeat, now);
    suspicion_->follow_rest(heartbeat, now);
    keeper_.on_heartbeat(heartbeat, now);
    if (heartbeat.record_version > record().version) check_record(now);
    return true;
  };
  std::visit(Overloaded{
                 [&](const Append& append) {
                   if (!admit(append.heartbeat)) return;
                   suspicion_->on_entry(append.entry.body.size());
                   replica_->on_append(append, now);
                 },
                 [&](const Heartbeat& heartbeat) {
                   if (admit(heartbeat)) replica_->on_heartbeat(lane, heartbeat);
                 },
                 [&](const Open& open) {
                   if (replica_->admit(from, lane, open.term, now)) replica_->on_open(open);
                 },
                 [&](const Ask& ask) { on_ask(from, lane, ask, now); },
                 [&](const Answer& answer) {
                   suspicion_->on_answer(from, answer, now);
                   takeover_->on_answer(from, answer);
                 },
                 [&](const Hello& hello) { on_hello(from, hello, now); },
                 [&](const Unreachable& report) {
                   if (record().has_replica(self_.id) && report.copy == record().primary.id)
                     context_.network.send(report.copy, Lane::kControl, report);
                 },
                 [](const auto&) {},
             },
             message);
}

void Node::check_record(Time now) {
  if (now < next_check_) return;
  next_check_ = now + kRetryInterval;
  keeper_.refresh();
}

void Node::on_ask(PeerId from, Lane lane, const Ask& ask, Time now) {
  // The other witness takes any answer to mean that a restore could fence this one.
  const bool is_between_witnesses =
      self_.role == Role::kWitness && std::ranges::count(record().witnesses(), from, &Member::id) > 0;
  if (is_between_witnesses && !(replica_->is_complete() && replica_->is_synced())) return;
  const bool hears =
      ask.term < replica_->term() || suspicion_->hears_primary(from, ask, replica_->is_complete(), now);
  if (!hears && record().has_laggard(self_.id)) check_record(now);  // the primary's last swap may name it
  context_.network.send(from, lane, Answer{ask.term, hears, replica_->stored_in(ask.term), self_.boot});
}

// A gateway asks ten times a second for as long as it waits, and a full link cannot bear a record that often.
void Node::on_hello(GatewayId from, const Hello& hello, Time now) {
  replica_->on_gateway(now);
  suspicion_->end_rest();
  if (hello.knows(record())) return;
  std::erase_if(rosters_sent_, [&](const auto& one) { return now - one.second >= kReachCheckInterval; });
  const bool is_news = rosters_sent_.try_emplace({from, record().version}, now).second;
  if (is_news || hello.term < record().term) context_.network.send(from, Lane::kGateway, Roster{record()});
}

void Node::on_pulse(CopyId from, const Pulse& pulse, Time now) {
  notice_stall(now);
  if (pulse.kind >= Pulse::Kind::kHostRuns && suspicion_) return suspicion_->on_host_runs(from, pulse, now);
  if (pulse.kind >= Pulse::Kind::kEcho) return primary_ ? primary_->on_pulse(from, pulse, now) : void();
  const bool is_current = from == record().primary.id && pulse.term == record().term;
  if (!replica_ || !is_current || pulse.term < replica_->term() || !suspicion_->on_pulse(pulse, now)) return;
  context_.environment.send_pulse(record().primary, {Pulse::Kind::kEcho, pulse.term, pulse.stamp});
}

void Node::on_link_lost(PeerId peer, Lane lane, Loss loss, Time now) {
  notice_stall(now);
  if (primary_) primary_->on_link_lost(peer, lane, loss);
  if (suspicion_) suspicion_->on_link_lost(peer, lane, loss);
  if (relay_) relay_->on_link_lost(peer, lane, loss);
}

void Node::on_lookup(const Result<Lookup>& lookup, Time now) {
  notice_stall(now);
  if (lookup && lookup->state == Lookup::State::kFound && was_passed_over(*lookup)) {
    keeper_.on_lookup(fail("it must keep the record that says so"), now);
    return discard("a forced recovery went on without it");
  }
  // Another workload has the address or port that the swap needs, so it is of no use to try again.
  if (!lookup && lookup.error().code == EEXIST && succession_) succession_->give_up(lookup.error().message);
  const Record before = record();
  keeper_.on_lookup(lookup, now);
  if (keeper_.deleted()) return discard("the workload was deleted");
  relocation_.on_record();
  if (primary_) primary_->on_record(now);
  if (replica_) replica_->on_record();
  if (record().primary.id == self_.id && before.has_laggard(self_.id))
    takeover_cause_ = fmt::format("primary {} failed while this standby lagged", before.primary.host);
  if (record().primary.id == self_.id && before.primary.id != self_.id)
    predecessor_ = {before.primary.host, suspicion_ && suspicion_->hears_nothing(), tenure_of(before)};
  if (primary_ && !primary_->stopping() && generation_of(record()) != generation_of(before))
    primary_->stop("a forced recovery has replaced it");  // which may not have known its term
  if (suspicion_ && before.version != 0 && record().term != before.term) {
    suspicion_->on_new_term(now);
    if (before.primary.id != record().primary.id) context_.network.disconnect(before.primary.id);
  }
}

void Node::on_resynced(CopyId target, const Result<>& result, Time now) {
  if (!repair_ || repair_->unfilled() == nullptr || repair_->unfilled()->member.id != target) return;
  repair_->resynced = result;
  if (primary_ && !primary_->stopping()) primary_->replicas().take_answers(now);
}

Time Node::tick(Time now, Time earliest) {
  notice_stall(now);
  Time due = Time::max();
  would_take_over_ = false;
  awaited_witnesses_.clear();
  if (replica_) due = tick_replica(now);
  if (restore_) {
    due = restore_->tick(now);
    awaited_witnesses_ = restore_->overdue(now);
    if (!restore_->failure().empty()) discard("the restore ended: " + restore_->failure());
  }
  if (handback_ && !relocation_.stands_aside()) {
    due = handback_->tick(now);
    if (handback_->is_over()) discard("the record does not name this bridge");
  }
  const Time succession_due = succession_ ? tick_succession(now) : Time::max();
  if (primary_ && succession_) primary_->lull().disturb();
  if (primary_) due = primary_->tick(now);
  due = std::min({due, succession_due, relocation_.tick(now)});
  due = std::min({due, keeper_.tick(now), now + kLookupInterval});
  if (due > now) due = std::max(due, earliest);
  stall_meter_.expect_call_by(due);
  return due;
}

Time Node::tick_replica(Time now) {
  const Record& current = record();
  const bool is_named = current.primary.id == self_.id;
  was_named_ |= current.names(self_.id);
  replica_->set_resting(suspicion_->rests());
  if (is_named && current.term > led_term_ && current.term >= replica_->term() && replica_->is_complete()) {
    std::optional<Inheritance> inheritance = replica_->bequeath();
    if (!inheritance) return now;
    if (!parting_ || current.term != led_term_ + 1) end_repair();
    if (parting_) {
      inheritance->restored_from = parting_->unvetted;
      inheritance->silences = parting_->silences;
    }
    become_primary(std::move(*inheritance), now);
    return now;
  }
  if (parting_ && (!is_named || current.term != led_term_)) parting_.reset();
  if (!parting_ || !replica_->is_complete()) end_repair();  // the guest will not restart
  const bool may_succeed = self_.role == Role::kStandby && current.has_replica(self_.id);
  const Time takeover_due = takeover_->tick(may_succeed && suspicion_->may_be_gone(), now);
  if (parting_) {
    part(now);
  } else if (current.has_replica(self_.id)) {
    take_over(now);
  } else {
    consider_discarding(now);
  }
  const Readiness reach = stall_meter_.has_stalled() ? Readiness::kStalling : suspicion_->reach(now);
  const Time relay_due = relay_ ? relay_->tick(would_take_over_, now) : Time::max();
  if (relay_ && relay_->is_over() && !would_take_over_) relay_.reset();
  const bool is_fenced = takeover_->forbids_acknowledging() ||
                         (relay_ && !relay_->is_over() && relay_->term() == replica_->term());
  return std::min({is_fenced ? Time::max() : replica_->tick(reach, now), relay_due, takeover_due,
                   current.has_replica(self_.id) ? suspicion_->tick(now) : suspicion_->tick_unrecorded(now)});
}

}  // namespace ccr::protocol
