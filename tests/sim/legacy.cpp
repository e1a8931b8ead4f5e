// What copies and gateways do where no quorum guards the record: without notaries, or across a forced
// recovery.
#include "protocol/record/outdone.h"
#include "tests/sim/cluster.h"

namespace ccr::sim {

void Copy::ask_hosts(const Record& /*record*/) {
  std::vector<HostAnswer> answers;
  for (const Host* asked : cluster_.all_hosts()) {
    if (!asked->answers(machine())) continue;
    HostAnswer& answer = answers.emplace_back(asked->machine.name());
    if (const std::optional<Record>& last = asked->last_record)
      answer.add(*last, asked->note.generation == last->generation ? asked->note.progress : 0);
    if (const std::optional<Record>& held = asked->notary.entry.record) answer.add(*held);
    for (const auto& [id, listener] : cluster_.switchboard.listeners) {
      Copy& copy = *cluster_.find(id);
      if (&copy.host() != asked) continue;
      answer.add(copy.node().latest_record());
      answer.term = std::max(answer.term, copy.facts().fenced_at);
      answer.copies.push_back(id);
    }
  }
  post(answers.size() == cluster_.all_hosts().size() ? 5ms : 1s,
       [this, answers] { node_->on_hosts_answered(answers, now()); });
}

void Copy::sync_progress(const Mark& mark, const Released& note) {
  post(sync_time() + host_.progress_note_delay, [=, this] {
    if (!host_.can_write()) return post(100ms, [=, this] { sync_progress(mark, note); });
    observer_.on_note(facts_, note);
    host_.awaited_note = host_.note = note;
    node_->on_noted(mark, {Signature::Verdict::kSigned}, now());
  });
}

void Gateway::object(const Record& known) {
  cluster_.etcd.lookup(*this, [this, known](const Result<Lookup>& lookup) {
    if (lookup && cluster_.etcd.is_lost() && known.has_notaries() && generation_of(known) != 0)
      return cluster_.etcd.put(known);
    if (!lookup || lookup->state != Lookup::State::kFound) return;
    if (overrules(known, lookup->record))
      return cluster_.etcd.put_back(*this, known, lookup->revision, [](const auto&) {});
    if (const std::optional<Record> protest = objection(known, lookup->record))
      cluster_.etcd.swap(*this, *protest, lookup->revision, [](const auto&) {});
  });
}

}  // namespace ccr::sim
