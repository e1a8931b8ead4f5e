#include "tests/sim/recovery.h"

#include "cli/recovery.h"

namespace ccr::sim {
namespace {

control::CopyReport report_of(Copy& copy) {
  Node& node = copy.node();
  control::CopyReport report{
      .member = node.self(), .record = node.latest_record(), .problem = node.problem()};
  if (const Primary* primary = node.primary()) {
    const bool holds = primary->status(copy.machine().clock()).state == Status::State::kHolding;
    report.index = primary->log().last().index;
    report.term = primary->term();
    report.complete = true;
    report.primary = {.state = holds ? control::State::kHolding : control::State::kUnprotected};
  } else if (const Replica* replica = node.replica()) {
    if (replica->holding()) report.index = replica->holding()->log.last().index;
    report.term = replica->term();
    report.complete = replica->is_complete();
  } else if (const Handback* handback = node.handback()) {
    report.term = handback->summary().term();
    report.index = handback->summary().history.last;
  }
  return report;
}

}  // namespace

bool recover(Cluster& cluster, bool force) {
  const Lookup stored = cluster.etcd.state();
  cli::Evidence evidence{.predates_restore = stored.predates_restore()};
  if (stored.state == Lookup::State::kFound) evidence.stored = stored.record;
  for (const auto& [id, listener] : cluster.switchboard.listeners) {
    if (!listener->machine().paused()) evidence.copies.push_back(report_of(*cluster.find(id)));
  }
  if (!evidence.stored && evidence.copies.empty()) return false;
  for (const Host& host : cluster.hosts) {
    const bool answers = host.machine.running && !host.machine.paused();
    if (answers && host.last_record) evidence.last_records[host.machine.name()] = *host.last_record;
    for (const Member& member : stored.record.members()) {
      if (!answers && member.host == host.machine.name()) evidence.stuck.insert(member.id);
    }
  }
  const Result<cli::Recovery> plan = cli::plan_recovery(evidence, force);
  cluster.world.trace("ccr recover{}: {}", force ? " --force" : "", plan ? "planned" : plan.error().message);
  if (!plan || plan->kind == cli::Recovery::Kind::kNotNeeded) return false;
  cluster.world.after(cluster.world.random.between(1ms, 10ms), [&cluster, record = plan->record, stored] {
    if (cluster.etcd.state().revision == stored.revision) cluster.etcd.put(record);
  });
  return true;
}

}  // namespace ccr::sim
