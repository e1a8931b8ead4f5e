// What copies and gateways do where no quorum guards the record: without notaries, or across a forced
// recovery.
#include "protocol/record/outdone.h"
#include "tests/sim/cluster.h"

namespace ccr::sim {

// Versions are doubled, so that none is taken for the parent of another, whose digest it would need.
void Cluster::stop_as_old_release() {
  const auto as_legacy = [](const Record& record) {
    Record old{
        .spec = record.spec, .version = 2 * record.version, .term = record.term, .primary = record.primary};
    for (const Role role : {Role::kStandby, Role::kWitness}) {
      if (const Member* replica = record.replica(role)) old.replicas.emplace_back(*replica).boot = 0;
    }
    old.settled = record.settled;
    old.ancestors = {0};
    return old;
  };
  const Record last = as_legacy(record());
  const Released note{0, last.term, holder(Role::kPrimary)->primary()->gateways().released_progress()};
  for (Machine* machine : machines()) power_off(*machine);
  world.run_for(100ms);
  served_record.reset();
  etcd.put(last);
  for (Host* host : all_hosts()) {
    host->notary.disk.entry = {};
    observer.stopgap_on(host->machine.name()) = {};
    for (const std::shared_ptr<Disk>& disk : host->disks) {
      disk->facts().destroyed |= host->machine.name() == last.primary.host;
      if (disk->facts().destroyed || !disk->contents().record) continue;
      disk->write(as_legacy(*disk->contents().record));
      while (disk->dirty()) disk->sync(world.random);
    }
  }
  for (const Member& member : {last.primary, *last.replica(Role::kStandby)}) {
    Host& host = host_named(member.host);
    std::tie(host.last_record, host.note) = std::tie(last, note);
  }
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
