#include "protocol/node.h"

#include "protocol/record/legacy_guard.h"
#include "protocol/record/outdone.h"

namespace ccr::protocol {
namespace {

constexpr size_t kMaxAvoidedHosts = 8;

}  // namespace

Node::Node(Environment& environment, Network& network, Member self, Record known, int64_t revision)
    : self_(std::move(self)),
      keeper_(environment, network, self_, std::move(known), revision),
      context_{environment, network, keeper_, self_} {}

void Node::start_as_first_primary(Time now, Streams streams) {
  keeper_.legacy().confirm(now);
  become_primary({{Log(Position{.term = record().term}), std::move(streams)}}, now);
}

void Node::start_empty(Time now) {
  keeper_.legacy().confirm(now);
  become_replica(std::nullopt, 0, now - kLeaseOutwait, now);
}

void Node::start_from_disk(Term term, const Position& base, const std::vector<Position>& entries, Time now) {
  is_from_disk_ = true;
  keeper_.legacy().start_from_files();
  Holding holding{.log = Log(base), .applied = base.index};
  for (const Position& position : entries) holding.log.append({position, holding.log.last().checksum, {}});
  become_replica(std::move(holding), term, now, now);
}

void Node::start_restoring(const Member& source, Time now) {
  keeper_.legacy().confirm(now);  // the witness that asks for it is in no doubt
  restore_ = std::make_unique<Restore>(context_, source, now);
}

void Node::start_handing_back(BridgeSummary summary, Time now) {
  is_from_disk_ = true;
  keeper_.legacy().start_from_files();
  handback_ = std::make_unique<Handback>(context_, std::move(summary), now);
}

std::string Node::problem() const {
  if (relocation_.is_duplicate()) return relocation_.problem();
  if (replica_ && replica_->is_broken()) return replica_->failure();
  if (handback_ && !handback_->problem().empty()) return handback_->problem();
  if (!keeper_.fault().empty()) return keeper_.fault();
  const std::vector<std::string> hosts = primary_ ? std::vector<std::string>() : awaited();
  if (hosts.empty()) return "";
  if (!keeper_.legacy().awaited().empty()) {
    return fmt::format(
        "it waits for {}, since without notaries only all its hosts can show that nothing is missing",
        fmt::join(hosts, ", "));
  }
  return fmt::format("it waits for {}, since {}", fmt::join(hosts, ", "),
                     awaited_witnesses_.empty()
                         ? "too few notaries answer"
                         : "a witness that has restarted cannot show alone that it has every reply");
}

// A witness may be unable to swap from an old record, and so would never learn that etcd has gone back to it.
CopyId Node::sealing_id(Time now) const {
  const bool is_stranded = self_.role == Role::kWitness && suspicion_ && !suspicion_->verdict(now).empty();
  return is_stranded && !keeper_.panel().lacks_quorum_since() ? 0 : self_.id;
}

std::vector<std::string> Node::awaited() const {
  // An unsealed record may be one that names this copy, or has no live primary.
  const bool needs_notaries =
      !replica_ || would_take_over_ || parting_ || keeper_.is_failing() || !record().has_notaries();
  std::vector<std::string> hosts = needs_notaries ? keeper_.awaited() : std::vector<std::string>();
  for (const Member& witness : awaited_witnesses_) {
    if (std::ranges::count(hosts, witness.host) == 0) hosts.push_back(witness.host);
  }
  return hosts;
}

// A recruit applies entries before their release, but the set that records it holds them all (R5).
std::optional<Released> Node::released() const {
  if (primary_ && primary_->term() == record().term && primary_->released() != 0)
    return Released{record().generation, record().term, primary_->gateways().released_progress()};
  const bool is_standby = replica_ && self_.role == Role::kStandby && record().has_replica(self_.id);
  if (!is_standby || !replica_->is_complete() || !replica_->is_reconciled() ||
      replica_->term() != record().term)
    return std::nullopt;
  return Released{record().generation, record().term, replica_->holding()->streams.progress()};
}

void Node::become_replica(std::optional<Holding> holding, Term term, Time answered, Time now) {
  primary_.reset();
  replica_ = std::make_unique<Replica>(context_, std::move(holding), term, answered);
  suspicion_ = std::make_unique<Suspicion>(context_, now);
  takeover_ = std::make_unique<Takeover>(context_, *replica_);
}

void Node::become_primary(Inheritance inheritance, Time now) {
  inheritance.predecessor = std::exchange(predecessor_, {});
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

void Node::discard(const std::string& reason) {
  if (discarded_.empty()) discarded_ = reason;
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

void Node::on_hosts_answered(const std::vector<HostAnswer>& answers, Time now) {
  keeper_.legacy().on_hosts_answered(answers, now);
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
                   if (admit(append.heartbeat)) replica_->on_append(append, now);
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
  if (record().bridge && record().bridge->witness.id == self_.id && record().primary.id != 0) {
    // A lapsed witness sends no acknowledgements that could say so.
    context_.network.connect(record().primary);
    context_.network.send(record().primary.id, Lane::kProbe, Unreachable{record().term, record().primary.id});
  }
  if (hello.knows(record())) return;
  std::erase_if(rosters_sent_, [&](const auto& one) { return now - one.second >= kReachCheckInterval; });
  const bool is_news = rosters_sent_.try_emplace({from, record().version}, now).second;
  if (is_news || hello.term < record().term) context_.network.send(from, Lane::kGateway, Roster{record()});
}

void Node::on_pulse(CopyId from, const Pulse& pulse, Time now) {
  notice_stall(now);
  if (pulse.kind >= Pulse::Kind::kHostRuns)
    return suspicion_ ? suspicion_->on_host_runs(from, pulse, now) : void();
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

// A forced recovery takes the best of the copies that it sees, so any other disk may hold more.
bool Node::was_passed_over(const Lookup& lookup) const {
  const bool is_new = record().version == 0 && !is_from_disk_;
  const uint64_t generation = record().generation;
  if (is_new || self_.role != Role::kWitness || !passes_over(lookup.record, record(), self_.id)) return false;
  return !keeper_.read_since(Time::min()) || !is_outdone(lookup.record, generation, self_.id);
}

void Node::on_lookup(const Result<Lookup>& lookup, Time now) {
  notice_stall(now);
  if (lookup && lookup->state == Lookup::State::kFound && was_passed_over(*lookup)) {
    keeper_.on_lookup(fail("it must keep the record that says so"), now);
    return discard("a forced recovery went on without it");
  }
  const Record before = record();
  keeper_.on_lookup(lookup, now);
  if (keeper_.deleted()) return discard("the workload was deleted");
  relocation_.on_record();
  if (primary_) primary_->on_record(now);
  if (replica_) replica_->on_record();
  if (record().primary.id == self_.id && before.has_laggard(self_.id))
    takeover_cause_ = fmt::format("primary {} failed while this standby lagged", before.primary.host);
  if (record().primary.id == self_.id && before.primary.id != self_.id)
    predecessor_ = {before.primary.host, suspicion_ && suspicion_->hears_nothing()};
  if (primary_ && !primary_->stopping() && generation_of(record()) != generation_of(before))
    primary_->stop("a forced recovery has replaced it");  // which may not have known its term
  if (suspicion_ && before.version != 0 && record().term != before.term) {
    suspicion_->on_new_term(now);
    if (before.primary.id != record().primary.id) context_.network.disconnect(before.primary.id);
  }
}

void Node::on_placed(const Result<Member>& member, Time now) {
  notice_stall(now);
  if (repair_) repair_->placed = member;
  if (primary_ && !primary_->stopping()) primary_->replicas().take_answers(now);
  if (!std::exchange(placing_, false)) return;
  if (!member || restored_on_.size() >= kMaxAvoidedHosts) restored_on_.clear();
  if (member) restored_on_.push_back(member->host);
  next_restore_ = now + (member ? kRestoreAfter : kTakeOverAfter);
}

void Node::on_resynced(CopyId target, const Result<>& result, Time now) {
  if (!repair_ || repair_->unfilled() == nullptr || repair_->unfilled()->member.id != target) return;
  repair_->resynced = result;
  if (primary_ && !primary_->stopping()) primary_->replicas().take_answers(now);
}

void Node::on_company(bool found, Time now) {
  seeking_company_ = false;
  next_company_search_ = now + kReopenAfter;
  if (found) company_found_ = now;
}

void Node::on_fetched(Result<Holding> holding, Time now) {
  if (!restore_ || !restore_->failure().empty() || record().term != restore_->term()) return;
  if (!holding) return discard("the restore failed: " + holding.error().message);
  if (!restore_->is_as_promised(holding->log.last()))
    return discard("the restore failed: its witness went back meanwhile");
  const Member source = restore_->source();
  takeover_cause_ = "restored from witness " + source.host;
  holding->doubled = restore_->doubled();
  become_primary({std::move(*holding), now + kLeaseOutwait, source.id}, now);
}

void Node::on_guest_stopped(bool intact, Time now) {
  CCR_CHECK(primary_ && primary_->stopping());
  parting_ = primary_->parting();
  if (parting_) parting_->dispute = primary_->dispute().note();
  self_.role = Role::kStandby;
  std::optional<Holding> holding = primary_->take_holding();
  // A restore that was refused has nothing that its witness lacks, and its term would make it look the
  // latest.
  const bool was_refused = parting_ && parting_->distrusted != 0;
  if (!intact || was_refused || primary_->has_lost_dispute() || holding->log.last().ends_epoch == 0)
    holding.reset();
  become_replica(std::move(holding), led_term_, now - kLeaseOutwait, now);
  if (!parting_ || !parting_->halted.empty() || !replica_->is_complete()) end_repair();
  keeper_.refresh();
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

// Records why this copy stopped as the primary. If it still can, it starts again under the next term (R10).
void Node::part(Time now) {
  if (record().crash == parting_->crash && record().halted == parting_->halted) return parting_.reset();
  if (!keeper_.can_propose(now)) return;
  const bool restarts = replica_->is_complete() && parting_->halted.empty();
  Record next = restarts ? taken_over(record(), self_) : record();
  next.settled = record().settled;  // the primary and its replicas are the same
  next.crash = parting_->crash;
  next.halted = parting_->halted;
  next.floor = std::max(next.floor, parting_->floor);
  next.dispute = parting_->dispute;
  next.distrusted = parting_->distrusted;
  next.replies_lost = parting_->replies_lost;
  takeover_cause_ = next.crash.reason;
  keeper_.propose(std::move(next), now);
}

// R4. Only a copy that is in sync comes here: a laggard proves nothing (L5).
void Node::take_over(Time now) {
  if (relocation_.stands_aside()) return;
  const Record& current = record();
  const bool halted = !current.halted.empty() && (current.distrusted == 0 || self_.role == Role::kWitness);
  if (halted || !replica_->is_complete() || current.term < replica_->term()) return;
  std::string verdict = suspicion_->verdict(now);
  if (verdict.empty()) return;
  would_take_over_ = true;
  if (std::optional<Member> missing = suspicion_->precedence().missing_witness(now))
    return awaited_witnesses_.push_back(std::move(*missing));
  if (!keeper_.can_propose(now)) return;
  // A host that has gone deaf can still swap, but would never learn that it had won. A read from the
  // first moments of the silence may be from before the fault.
  const Time suspected = suspicion_->heard() + (current.primary.id == 0 ? 0ms : suspicion_->ask_after());
  if (suspicion_->hears_nothing() && !keeper_.read_since(suspected)) return keeper_.refresh();
  if (self_.role == Role::kWitness) return invite_restore(now);
  if (lacks_company(now) || takeover_->awaits_witness(now)) return;
  takeover_cause_ = std::move(verdict);
  takeover_->propose(suspicion_->is_gone(), now);
}

// A witness cannot run a guest, so it finds a host that will restore from it.
void Node::invite_restore(Time now) {
  if (placing_ || now < next_restore_ || suspicion_->precedence().gives_way(now)) return;
  // A restore deposes a primary that may be well, so first see that this disk, etcd and a quorum work.
  const Time attempt = std::max(next_restore_, suspicion_->heard());
  if (std::exchange(disk_tested_for_, attempt) != attempt) replica_->test_storage();
  if (!replica_->is_synced()) return;
  if (!keeper_.was_latest_since(attempt)) return keeper_.refresh();
  if (lacks_company(now)) return;
  if (const Member* standby = relay_ ? nullptr : Relay::successor(context_, *replica_))
    relay_ = std::make_unique<Relay>(context_, *replica_, *standby, now);
  if (relay_ && !relay_->is_over()) return;
  placing_ = true;
  // The hosts that took the last restores may be why another is needed, so all others get a try first.
  // So may that of a primary which has given way.
  if (suspicion_->is_stuck() && std::exchange(avoided_in_, record().term) != record().term)
    restored_on_.push_back(record().primary.host);
  context_.environment.place({Role::kPrimary, restored_on_});
}

// A copy that reaches no other host could release nothing, and would depose a primary that may.
bool Node::lacks_company(Time now) {
  if (!suspicion_->hears_nothing() || record().primary.id == 0) return false;
  if (suspicion_->hears_witness() || now - company_found_ < kReopenAfter) return false;
  if (now >= next_company_search_ && !std::exchange(seeking_company_, true))
    context_.environment.seek_company();
  return true;
}

bool Node::is_replaced_here() const {
  return self_.role == Role::kWitness &&
         std::ranges::count(record().witnesses(), self_.host, &Member::host) > 0;
}

bool Node::is_spare(Time read_since, bool is_in_the_way) const {
  if (!replica_ || keeper_.unsettled() || !keeper_.fault().empty() || !keeper_.read_since(read_since)) {
    return false;
  }
  if (replica_->is_filled() && !keeper_.was_latest_since(read_since)) return false;  // N6
  const size_t successors = record().has_notaries() && !is_in_the_way && !is_replaced_here() ? 2 : 1;
  if (self_.role == Role::kWitness && replica_->is_filled() && record().witnesses().size() < successors)
    return false;
  // A recruit may be recorded for as long as a primary speaks to it, and then by a swap that is slow to land.
  const bool may_be_proposed = replica_->is_filled() && !was_named_ && record().term <= replica_->term();
  const Duration patience = may_be_proposed ? kDiscardAfter + kSteadyGap : kSteadyGap;
  const bool unused = led_term_ != 0 || keeper_.read_since(suspicion_->addressed() + patience);
  return unused && !record().names(self_.id);
}

// R11: an unrecorded copy that is whole stays until the workload is protected again.
void Node::consider_discarding(Time now) {
  const Time addressed = suspicion_->addressed();
  if (!replica_->is_complete()) {
    const bool may_be_recorded = replica_->is_broken() && !is_spare(addressed);
    const bool abandoned = led_term_ != 0 || replica_->is_broken() || now - addressed >= kDiscardAfter;
    if (abandoned && !may_be_recorded) discard("the copy is not whole, and no primary uses it");
    return;
  }
  if (!(record().is_full() || is_replaced_here()) || keeper_.is_in_doubt(now) ||
      now - addressed < kDiscardAfter) {
    needed_at_ = now;
  } else if (is_spare(needed_at_)) {
    discard(is_replaced_here() ? "a newer copy is here" : "the workload is protected without this copy");
  }
}

}  // namespace ccr::protocol
