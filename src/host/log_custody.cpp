#include "host/log_custody.h"

#include "host/copies.h"
#include "protocol/replication/deletion.h"

namespace ccr::host {
namespace {

using protocol::Deposit;
using protocol::Fate;
using protocol::Lookup;
using protocol::Record;
using protocol::Stretch;

Result<Record> record_of(Copy& copy) {
  if (copy.node() == nullptr) return fail("it is starting");
  return copy.node()->record();
}

// A copy here keeps up with the record, which spares etcd for as long as that needs the logs.
bool are_all_needed(const std::vector<Stretch>& all, const CopyRef& copy) {
  const Result<Record> record = copy.call(record_of);
  return !record || std::ranges::all_of(all, [&](const Stretch& one) {
    return fate_of(Deposit::of_log(one), {.record = *record, .is_latest = true}, true) == Fate::kStays;
  });
}

Result<Lookup> look_up(Services& services, protocol::WorkloadId id, const std::string& name) {
  const Lookup stored = CCR_TRY(services.directory.lookup(name, id));
  if (stored.state == Lookup::State::kDeleted && !CCR_TRY(services.directory.is_deleted_with_secret(id)))
    return fail("this cluster's secret did not sign its deletion");
  return services.notaries.seal(stored);
}

// A recovery has seen the files' pieces joined.
Deposit deposit_of(const Stretch& piece, const std::vector<Stretch>& joined) {
  const auto whole = std::ranges::find_if(joined, [&](const Stretch& one) {
    return one.workload == piece.workload && one.generation == piece.generation && one.has(piece.last);
  });
  Deposit deposit = Deposit::of_log(piece);
  if (whole != joined.end()) deposit.id = whole->id();
  return deposit;
}

}  // namespace

void LogCustody::tend(Copies& copies) {
  const bool may_ask_etcd = Clock::now() >= next_lookup_;
  if (may_ask_etcd) next_lookup_ = Clock::now() + protocol::kLookupInterval;
  for (const auto& [id, name] : services_.stopgaps.workloads()) {
    const std::vector<CopyRef> here = copies.list(id);
    std::vector<Stretch> pieces;
    for (const auto& [path, stretch] : services_.stopgaps.pieces(id)) pieces.push_back(stretch);
    const bool is_idle = here.empty() || passed_over_.contains(id);
    if (is_idle ? !may_ask_etcd : are_all_needed(pieces, here.front())) continue;
    if (const Result<Lookup> sealed = look_up(services_, id, name)) settle(id, *sealed);
  }
}

void LogCustody::settle(protocol::WorkloadId workload, const Lookup& sealed) {
  if (sealed.state != Lookup::State::kDeleted && !sealed.is_latest) return;
  const bool serves = is_serving(services_, sealed.record);
  const std::vector<Stretch> joined = services_.stopgaps.list();
  const auto fate = [&](const Stretch& piece) { return fate_of(deposit_of(piece, joined), sealed, serves); };
  services_.stopgaps.remove(workload, [&](const Stretch& piece) { return may_go(fate(piece)); });

  std::set<std::string> kept;
  for (const auto& [path, piece] : services_.stopgaps.pieces(workload)) {
    std::error_code error;
    if (fate(piece) == Fate::kPassedOver && (std::filesystem::exists(path, error) || error))
      kept.insert(path);
  }
  const std::lock_guard lock(mutex_);
  passed_over_.erase(workload);
  if (kept.empty()) return;
  passed_over_[workload] = {
      0, services_.options.name, *kept.begin(),
      fmt::format("a forced recovery went on without the stopgap log in {}, which may hold later replies; "
                  "remove it if they are not needed",
                  fmt::join(kept, " ")),
      Record{.spec = sealed.record.spec, .version = 0}};
}

std::vector<control::UnusableCopy> LogCustody::passed_over() {
  const std::lock_guard lock(mutex_);
  std::vector<control::UnusableCopy> all;
  all.reserve(passed_over_.size());
  for (const auto& [workload, log] : passed_over_) all.push_back(log);
  return all;
}

}  // namespace ccr::host
