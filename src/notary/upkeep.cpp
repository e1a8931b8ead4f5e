#include "notary/upkeep.h"

#include <spdlog/spdlog.h>

#include "directory/etcd.h"
#include "notary/roster.h"
#include "protocol/record/outdone.h"

namespace ccr::notary {
namespace {

using protocol::Lookup;

constexpr Duration kTellInterval = 10s;
constexpr Duration kTellLimit = 5s;

// A forced record that has served is followed by one that names a primary. One that may have failed must not
// be spread: if the next attempt could not see it, only their clocks say which is the later.
bool may_have_failed(const protocol::NotaryEntry& entry) {
  return !entry.is_sealed && entry.record->primary.id == 0;
}

// No primary's swap will renew its proof (N8).
bool is_at_rest(const protocol::Record& record) {
  return record.primary.id == 0 || !record.halted.empty() || record.is_suspended();
}

}  // namespace

void Upkeep::step(Time now) {
  const uint64_t connections = directory_.etcd().connections_opened();
  if (connections != swept_connections_ && check_draining() && sweep(true)) swept_connections_ = connections;
  if (now < next_telling_) return;
  next_telling_ = now + kTellInterval;
  tell_former_notaries();
  if (!checks_.is_due(now) || !check_draining()) return;
  checks_.begin(now);
  if (sweeps_.is_due(now) && sweep(false)) sweeps_.begin(now);
}

Result<> Upkeep::check_draining() {
  const std::lock_guard lock(mutex_);
  service_.set_leaving(CCR_TRY(drain_.read()));
  return {};
}

// Fails if it must be repeated.
Result<> Upkeep::sweep(bool only_recovered) {
  for (const auto& [workload, entry] : service_.entries()) {
    const bool was_recovered = entry.record && generation_of(*entry.record) != 0;
    if (entry.is_deleted || (only_recovered && !was_recovered)) continue;
    Result<> compared = compare(workload, entry);
    if (!compared && (directory::is_unanswered(compared.error()) || compared.error().code == ESTALE))
      return compared;
  }
  return {};
}

// Within a generation, every quorum of an old record's notaries has one that signed the next. A forced record
// has no such link, so etcd must keep it, and the old notaries must hear of it, even if its own are away.
Result<> Upkeep::compare(protocol::WorkloadId workload, const protocol::NotaryEntry& entry) {
  const std::optional<protocol::Record>& held = entry.record;
  const Lookup stored = CCR_TRY(directory_.lookup(held ? held->spec.name : "", workload));
  if (stored.state == Lookup::State::kDeleted && CCR_TRY(directory_.is_deleted_with_secret(workload)))
    service_.tell(Deletion{workload});
  if (!held || stored.state != Lookup::State::kFound) return {};
  if (overrules(*held, stored.record)) {
    if (may_have_failed(entry) && held->generation <= stored.record.generation) return {};
    spdlog::warn("{}: etcd has lost a forced recovery, so this notary puts it back", held->spec.name);
    if (overrules(*held, CCR_TRY(directory_.swap(*held, stored.revision)).record))
      return tl::unexpected(Error{"the record has changed meanwhile", ESTALE});
  } else if (overrules(stored.record, *held)) {
    const Result<Lookup> sealed = client_.seal(stored);
    const bool is_sealed = sealed && sealed->state == Lookup::State::kFound && sealed->record.has_notaries();
    if (is_sealed || !stored.lacks_proof)
      service_.tell(protocol::SignRequest{is_sealed ? sealed->record : stored.record, is_sealed});
  } else if (stored.lacks_proof && stored.record == *held && is_at_rest(*held)) {
    // A quorum's word also shows that this host's secret is the one in use.
    const Result<Lookup> sealed = client_.seal(stored);
    if (sealed && sealed->is_latest && sealed->lacks_proof)
      CCR_TRY(directory_.put_over_unproven(sealed->record, sealed->revision));
  }
  return {};
}

// They may return while etcd is down, and it may come back from a backup.
void Upkeep::tell_former_notaries() {
  auto earlier = std::exchange(former_, {});
  for (const auto& [workload, entry] : service_.entries()) {
    if (!entry.record || may_have_failed(entry)) continue;
    for (const protocol::Notary& former : entry.record->former_notaries) {
      const std::tuple key(workload, generation_of(*entry.record), former.disk);
      const HasHeard& has_heard = former_[key] =
          earlier.contains(key) ? earlier.at(key) : std::make_shared<std::atomic<bool>>();
      if (*has_heard) continue;
      client_.links().ask(client_.roster().address_of(former),
                          protocol::SignRequest{*entry.record, entry.is_sealed}, kTellLimit,
                          [has_heard](const Result<Reply::Body>& reply) { *has_heard = reply.has_value(); });
    }
  }
}

}  // namespace ccr::notary
