// How simulated hosts delete copies and stopgap logs: by the shipped rule, as host::Custody does (R11).
#include "tests/sim/cluster.h"

namespace ccr::sim {

Lookup Cluster::read_record(const Host& asker) {
  return {.record = record(), .is_latest = asker.machine.talks_to(etcd.machine)};
}

bool Cluster::is_serving(const Host& asker) {
  Copy* copy = holder(Role::kPrimary);
  return copy != nullptr && copy->primary() != nullptr && copy->host().answers(asker.machine) &&
         rank_of(copy->node().record()) == rank_of(record()) &&
         copy->primary()->status(copy->machine().clock()).state != Status::State::kHolding;
}

void Cluster::tend_stopgaps() {
  for (const Host& host : hosts) {
    StopgapLog& log = observer.stopgap_on(host.machine.name());
    if (log.stretches.empty() || !host.machine.running || host.machine.paused()) continue;
    log.tend(read_record(host), is_serving(host));
    if (log.stretches.empty()) observer.check_second_copy();
  }
  world.after(500ms, [this] { tend_stopgaps(); });
}

// A folder that is passed over is of no more use to ccr, and so counts as destroyed.
void Copy::offer_to_close(const std::string& reason) {
  if (!facts_.destroyed) observer_.check_discard(facts_);  // a copy must not rely on its host's second look
  const bool is_on_disk = disk_ && facts_.whole && !facts_.destroyed;
  const Deposit deposit = Deposit::of_copy(id(), node_->record());
  if (is_on_disk && fate_of(deposit, cluster_.read_record(host_), cluster_.is_serving(host_)) == Fate::kStays)
    return node_->reprieve(now());
  discard(reason);
}

}  // namespace ccr::sim
