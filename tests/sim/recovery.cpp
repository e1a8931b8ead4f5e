#include "tests/sim/recovery.h"

#include "protocol/recovery/fence.h"
#include "protocol/recovery/plan.h"

namespace ccr::sim {
namespace {

namespace recovery = protocol::recovery;

recovery::CopyAnswer report_of(Copy& copy) {
  Node& node = copy.node();
  recovery::CopyAnswer report{
      .member = node.self(), .record = node.record(), .problem = node.problem(), .awaited = node.awaited()};
  const auto describe = [&](const Log& log) {
    report.index = log.last().index;
    report.whole = log.position(log.last_epoch_end(report.index)).mark();
  };
  if (const Primary* primary = node.primary()) {
    const bool holds = primary->status(copy.machine().clock()).state == Status::State::kHolding;
    describe(primary->log());
    report.term = primary->term();
    report.complete = true;
    report.primary = holds ? recovery::Service::kHolding : recovery::Service::kReleasing;
  } else if (const Replica* replica = node.replica()) {
    if (replica->holding()) describe(replica->holding()->log);
    report.term = replica->term();
    report.complete = replica->is_complete();
  } else if (const Handback* handback = node.handback()) {
    report.term = handback->summary().term();
    report.index = handback->summary().history.last;
    report.whole = {report.term, report.index};
  }
  return report;
}

recovery::Evidence gather_evidence(Cluster& cluster) {
  const Lookup& stored = cluster.etcd.state();
  recovery::Evidence evidence{.predates_restore = stored.predates_restore(), .floor = stored.floor};
  if (stored.state == Lookup::State::kFound) evidence.stored = stored.record;
  for (const auto& [id, listener] : cluster.switchboard.listeners) {
    if (!listener->machine().paused()) evidence.copies.push_back(report_of(*cluster.find(id)));
  }
  std::vector<Member> members = cluster.record().members();
  for (const Record& record : cluster.notaries.undecided())
    std::ranges::copy(record.members(), std::back_inserter(members));
  for (const Host* host : cluster.all_hosts()) {
    const std::string& name = host->machine.name();
    const bool answers = host->answers(cluster.console);
    for (const Member& member : members) {
      if (member.host != name) continue;
      if (!answers) evidence.stuck.insert(member.id);
      if (answers && cluster.observer.facts(member.id).destroyed) evidence.lost.insert(member.id);
    }
    evidence.roll.insert(name);
    if (!answers) continue;
    evidence.answered.insert(name);
    evidence.places.emplace(name, "");
    evidence.notaries.push_back({host->as_notary(), host->notary.entry, host->can_write()});
    for (const Stretch& stretch : cluster.observer.stopgap_on(name).stretches)
      evidence.stopgaps.emplace_back(stretch).address = name;
    if (host->last_record) evidence.last_records[name] = *host->last_record;
    if (const auto& [generation, term, progress] = host->note; term != 0)
      evidence.old_notes.emplace(name, protocol::OldNote{0, 0, generation, term, progress});
  }
  return evidence;
}

// A moment later, unless etcd's record has changed by then.
void write(Cluster& cluster, const Record& record, int64_t revision, const Etcd::Reply& then) {
  cluster.world.after(cluster.world.random.between(1ms, 10ms), [&cluster, record, revision, then] {
    const Lookup& stored = cluster.etcd.state();
    const bool is_behind = stored.record != record && rank_of(stored.record) <= rank_of(record);
    if (stored.revision == revision && (cluster.etcd.is_lost() || is_behind)) cluster.etcd.put(record);
    then(cluster.etcd.state());
  });
}

void write_and_seal(Cluster& cluster, const Record& record, int64_t revision) {
  write(cluster, record, revision,
        cluster.notaries.sealing(cluster.command, {.version = 0}, 0, [](const auto&) {}));
}

// The real command waits for each disk.
Result<> raise_fence(Cluster& cluster, const recovery::Evidence& evidence) {
  const auto promise = [&](const Notary& to, const PromiseRequest& request) -> Result<Signature> {
    NotaryState& notary = cluster.host_named(to.host).notary;
    if (to.disk != notary.disk.id) return Signature{Signature::Verdict::kSigned, to.disk, to.boot};
    const Signature::Verdict verdict = notary.entry.promise(request).verdict;
    notary.disk.entry.fence = notary.entry.fence;
    return Signature{verdict, notary.disk.id, notary.boot};
  };
  const auto stop = [&](const Member& copy, Term term) { return cluster.find(copy.id)->node().fence(term); };
  return CCR_TRY(recovery::Fence::plan(evidence)).raise(promise, stop);
}

}  // namespace

bool recover(Cluster& cluster, bool force, const std::vector<Notary>& stand_ins) {
  using enum recovery::Recovery::Kind;
  recovery::Evidence evidence = gather_evidence(cluster);
  for (const Notary& notary : stand_ins) evidence.notaries.push_back({notary});
  if (evidence.is_empty()) return false;
  std::vector<recovery::Extension> extensions;
  if (!recovery::plan_recovery(evidence, false)) extensions = recovery::plan_extensions(evidence, force);
  for (recovery::Extension& request : extensions) {
    request.least = cluster.find(request.witness.id)->extend(request);
    evidence.on_extended(request.witness, request.least);
  }
  std::erase_if(extensions, [](const recovery::Extension& request) { return request.least == Mark(); });
  Result<recovery::Recovery> plan = recovery::plan_recovery(evidence, force);
  cluster.world.trace("ccr recover{}: {}", force ? " --force" : "", plan ? "planned" : plan.error().message);
  if (!plan) return false;
  const int64_t revision = cluster.etcd.state().revision;
  if (const Result<> fenced = plan->kind == kForced ? raise_fence(cluster, evidence) : Result<>(); !fenced) {
    cluster.world.trace("ccr recover --force: {}", fenced.error().message);
    return false;
  }
  for (const recovery::Extension& request : recovery::needed_extensions(evidence, *plan, extensions)) {
    if (cluster.find(request.witness.id)->extend(request) < request.least) return false;
  }
  if (plan->kind == kForced) {
    std::vector<Notary> notaries = cluster.notaries.first_list(plan->record);
    if (notaries.empty()) return false;
    recovery::start_generation(plan->record, std::move(notaries),
                               cluster.console.clock().time_since_epoch() / 1ms, cluster.new_id());
  }
  if (plan->kind == kForced && plan->parent.has_notaries()) {
    cluster.world.after(kLeaseOutwait, [&cluster, record = plan->record, revision] {
      write_and_seal(cluster, record, revision);
    });
    return true;
  }
  if (!plan->parent.has_notaries()) {
    if (plan->kind == kSafe)
      plan->record.sealers = plan->record.notaries = cluster.notaries.first_list(plan->parent);
    if (plan->record.has_notaries()) write_and_seal(cluster, plan->record, revision);
    return plan->record.has_notaries();
  }
  const auto go_on = [&cluster, plan = *plan](const Result<Lookup>& last) {
    if (plan.kind == kSafe && last && last->is_latest && last->record == plan.parent)
      write_and_seal(cluster, plan.record, last->revision);
  };
  const Record* sealed = evidence.newest_sealed();
  write(cluster, plan->parent, revision,
        cluster.notaries.sealing(cluster.command, sealed != nullptr ? *sealed : Record{.version = 0}, 0,
                                 go_on));
  return plan->kind != kNotNeeded;
}

}  // namespace ccr::sim
