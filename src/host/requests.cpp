#include "host/requests.h"
#include "host/eviction.h"

#include <thread>

#include "base/shortage.h"
#include "base/stop.h"
#include "base/units.h"
#include "control/client.h"
#include "host/admission.h"
#include "host/legacy.h"
#include "host/log_relay.h"
#include "host/stopgaps.h"
#include "host/verify.h"
#include "protocol/replication/deletion.h"
#include "protocol/replication/status.h"

namespace ccr::host {
namespace {

using protocol::Role;

constexpr uint64_t kMaxResyncs = 4;  // the first end sooner, and the live copies here are disturbed less
constexpr uint64_t kShortBacklog = 256 * kKiB;  // of datagrams
constexpr Duration kDrainLookInterval = 500ms;
constexpr Duration kLongestDrain = 40s;  // a command waits a minute for its answer

bool is_holding(const control::CopyReport& report) {
  return report.primary && report.primary->state == control::State::kHolding;
}

const protocol::Member* standby_to_check(const control::CopyReport& report) {
  const bool is_relied_on = report.primary && report.primary->in_sync;
  return is_relied_on ? report.record.replica(Role::kStandby) : nullptr;
}

std::set<std::string> standbys_to_check(const control::HostReport& report) {
  std::set<std::string> addresses;
  for (const control::CopyReport& copy : report.copies) {
    if (const protocol::Member* standby = standby_to_check(copy)) addresses.insert(standby->address);
  }
  return addresses;
}

std::optional<directory::Spare> as_spare(const Census::Row& row) {
  const std::optional<control::CopyReport>& report = row.answer->report;
  if (!report || !report->complete || report->primary) return std::nullopt;
  const bool gives_way = row.answer->role == Role::kStandby && report->record.has_laggard(report->member.id);
  if (report->record.names(report->member.id) && !gives_way) return std::nullopt;
  const protocol::Spec& spec = row.copy.spec();
  if (row.answer->role != Role::kWitness) return {{spec.id, spec.heap_bytes}};
  if (!names_successors(report->record)) return std::nullopt;
  return {{.workload = spec.id, .disk_bytes = row.answer->disk_bytes}};
}

// It stays until its successor works (R11), so --disk must not keep that out. The file system still may.
bool awaits_successor(const Census::Row& row) {
  const std::optional<control::CopyReport>& report = row.answer->report;
  return report && report->complete && !report->record.names(report->member.id) &&
         !names_successors(report->record);
}

Result<> check_undisputed(protocol::Primary& primary) {
  return primary.dispute().is_open() ? fail("`ccr verify` found that its copies differ: choose first")
                                     : Result<>();
}

}  // namespace

bool Requests::has_program(const std::string& hash) {
  services_.programs.touch(hash);  // which keeps it until its copy exists
  return services_.programs.read(hash).has_value();
}

Result<> Requests::store_program(const std::string& hash, ByteView program) {
  return services_.programs.store(hash, program);
}

Result<control::CopyReport> Requests::salvage(protocol::CopyId copy, bool keep) {
  return host::salvage(services_, copies_, copy, keep);
}

Result<> Requests::fence(protocol::CopyId copy, protocol::Term term) {
  const std::optional<CopyRef> found = copies_.find(copy);
  if (!found) return fail("host {} has no such copy", identity_.name);
  return found->call(
      [&](Copy& one) { return one.node() != nullptr ? one.node()->fence(term) : fail("it is starting"); });
}

Result<bool> Requests::has_lost(const protocol::Member& witness) {
  if (witness.host != identity_.name) return false;
  const std::optional<CopyRef> open = copies_.find(witness.id);
  if (!open) return services_.custody.has_lost(witness.id);
  // On a disk that fails every write, it opens again and again, and can never accept a restore's term.
  return open->call([&](Copy& copy) -> Result<bool> {
    const Result<protocol::Ticket> stored = copy.storage().stored();
    return !stored && services_.custody.shows_loss(witness.id, stored.error());
  });
}

std::vector<control::UnusableCopy> Requests::unusable() {
  std::vector<control::UnusableCopy> found = services_.custody.unusable();
  std::ranges::move(services_.log_custody.passed_over(), std::back_inserter(found));
  std::ranges::move(services_.programs.unusable(), std::back_inserter(found));
  std::ranges::move(unusable_stopgaps(services_), std::back_inserter(found));
  return found;
}

Result<> Requests::admit(const control::Admission& admission, const std::function<bool()>& caller_gone) {
  if (identity_.roles.empty()) return fail("it is only a notary");
  if (services_.is_leaving) return fail("a new process is taking it over");
  CCR_TRY(check_spare_resources());
  if (admission.member.role == Role::kWitness) {
    make_room_for_witness(services_, copies_, admission);
    const directory::HostInfo host = describe_host(admission.spec.id);
    if (host.disk_used + kLeastFreeDisk > host.disk_capacity) {
      return fail("its disk is full: {} of {} are taken, and a witness needs {} or more",
                  format_size(host.disk_used), format_size(host.disk_capacity), format_size(kLeastFreeDisk));
    }
  }
  std::unique_lock turn(turn_mutex_, std::defer_lock);
  if (admission.member.role == Role::kStandby && !admission.exposed) {
    turn.lock();
    const directory::HostInfo host = describe_host(admission.spec.id);
    if (host.has_old_image(admission.spec.id)) {
      turn.unlock();  // it needs little of the link
    } else if (host.resyncs >= kMaxResyncs) {
      return tl::unexpected(Error{"it is busy with resyncs", EBUSY});
    }
  }
  if (admission.member.role == Role::kPrimary) services_.clock->settle(services_.workers.stop_token());
  return host::admit(services_, copies_, admission, caller_gone).map_error([](const Error& error) {
    return noted(tl::unexpected(error)).value();
  });
}

directory::HostInfo Requests::describe_host(protocol::WorkloadId workload) {
  return describe_host(census_.take([&](const CopyRef& copy) { return copy.spec().id == workload; }));
}

std::vector<std::shared_ptr<const control::CopyReport>> Requests::reports() {
  std::vector<std::shared_ptr<const control::CopyReport>> all;
  for (const auto& [copy, answer, stuck] : census_.take([](const CopyRef&) { return false; })) {
    if (!stuck && answer->report) all.emplace_back(answer, &*answer->report);
  }
  return all;
}

std::vector<std::shared_ptr<const control::CopyReport>> Requests::primaries() {
  std::vector<std::shared_ptr<const control::CopyReport>> found = reports();
  std::erase_if(found, [](const auto& report) { return !report->primary; });
  return found;
}

directory::HostInfo Requests::describe_host(const std::vector<Census::Row>& rows) {
  directory::HostInfo host = identity_;
  if (const auto housing = services_.notary->housing()) housing->put_in(host);
  host.memory_used = services_.memory.used();
  host.unusable = unusable().size();
  host.short_of_cpu = services_.is_short_of_cpu;
  host.cannot_log = services_.cannot_log_from.load() <= Clock::now();
  host.client_subnets = services_.client_device.subnets();
  host.client_problem = services_.client_device.problem();
  host.lowest_port = services_.client_device.lowest_port();
  const protocol::Notary as_notary = services_.notary->self();
  host.disk = as_notary.disk;
  host.boot = as_notary.boot;
  if (const std::optional<Error> trouble = services_.notary->trouble())
    host.notary_problem = trouble->message;
  host.spares = services_.old_images.spares();
  uint64_t allowed = services_.options.disk_bytes;
  for (const Census::Row& row : rows) {
    const Role role = row.answer->role;
    ++(role == Role::kPrimary ? host.primaries : role == Role::kStandby ? host.standbys : host.witnesses);
    if (row.answer->filling) ++host.resyncs;
    if (role == Role::kStandby && !host.overcommit && is_borrower(row.copy.spec(), host.rack))
      host.memory_lent += row.copy.spec().heap_bytes;
    host.disk_used += row.answer->disk_bytes;
    if (awaits_successor(row)) allowed += row.answer->disk_bytes;
    if (const std::optional<directory::Spare> spare = as_spare(row)) host.spares.push_back(*spare);
  }
  if (services_.is_leaving) host.spares.clear();
  const Result<uint64_t> room = services_.disk->free_bytes();
  const uint64_t reachable = room ? host.disk_used + *room : 0;
  host.disk_capacity = std::min(reachable, services_.options.disk_bytes != 0 ? allowed : UINT64_MAX);

  const std::lock_guard lock(mutex_);
  link_rate_.sample(services_.link.received_bytes(), Clock::now());
  host.uplink_used = static_cast<uint64_t>(link_rate_.per_second());
  return host;
}

control::HostReport Requests::gather(std::optional<protocol::WorkloadId> only) {
  const std::vector<Census::Row> rows =
      census_.take([&](const CopyRef& copy) { return !only || copy.spec().id == *only; });
  control::HostReport report{describe_host(rows)};
  report.can_fence = true;
  report.doubts_restarts = true;
  report.disk_shortfall = Census::disk_shortfall(rows, services_.disk->free_bytes().value_or(0));
  report.cores = services_.steal.lately();
  report.unusable = unusable();
  std::erase_if(report.unusable, [&](const control::UnusableCopy& copy) {
    return only && (!copy.record || copy.record->spec.id != *only);
  });
  for (const auto& [copy, answer, stuck] : rows) {
    if (only && copy.spec().id != *only) continue;
    if (stuck) {
      report.stuck.push_back({copy.member().id, copy.spec().name});
    } else if (answer->report) {
      control::CopyReport& added = report.copies.emplace_back(*answer->report);
      if (added.primary) added.primary->archives = services_.archive_lags.report(added.record, Clock::now());
    }
  }
  if (!only) report_stopgaps(services_, report);
  if (!only) report_legacy_notes(services_, report);
  return report;
}

control::HostReport Requests::survey(std::optional<protocol::WorkloadId> only) {
  control::HostReport report = gather(only);
  if (std::ranges::none_of(report.copies, is_holding)) return report;
  std::this_thread::sleep_for(protocol::kHeartbeatInterval);  // one late heartbeat is not worth an alarm
  return gather(only);
}

control::HostReport Requests::checked_survey(std::optional<protocol::WorkloadId> only) {
  const Time asked = Clock::now();
  control::HostReport report = survey(only);
  std::set<protocol::CopyId> seemed_protected;
  for (const control::CopyReport& copy : report.copies) {
    if (copy.primary && copy.primary->state == control::State::kProtected)
      seemed_protected.insert(copy.member.id);
  }
  std::set<std::string> addresses = standbys_to_check(report);
  if (!addresses.empty()) addresses.insert(identity_.address);  // to go on without a replica takes a swap too
  const std::set<std::string> failing = standby_checks_.failing(std::move(addresses), asked);
  for (control::CopyReport& copy : report.copies) {
    const protocol::Member* standby = standby_to_check(copy);
    if (standby == nullptr) continue;
    const bool is_standbys = failing.contains(standby->address);
    if (is_standbys) copy.primary->in_sync = false;
    if (copy.primary->state != control::State::kProtected ||
        !(is_standbys || failing.contains(identity_.address)))
      continue;
    copy.primary->state = control::State::kUnprotected;
    copy.primary->reason = is_standbys ? describe(*standby, protocol::Readiness::kNoEtcd)
                                       : std::string(protocol::kPrimaryLacksEtcdReason);
  }
  witness_room_.check(report.copies, asked + kReportLimit);
  for (control::CopyReport& copy : report.copies) {
    if (!copy.primary) continue;
    const bool has_lapsed =
        copy.primary->state != control::State::kProtected && seemed_protected.contains(copy.member.id);
    copy.primary->unprotected_us +=
        whole_us(lapses_.add(copy.record.spec.id, copy.member.id, has_lapsed, asked));
  }
  return report;
}

Result<> Requests::refresh(protocol::WorkloadId workload) {
  if (workload == control::kDrainingMark) return services_.notary_upkeep->check_draining();
  for (const CopyRef& reference : copies_.list(workload)) {
    reference.post([](Copy& copy) {
      if (copy.node() != nullptr) copy.node()->refresh();
    });
  }
  return {};
}

Result<control::LogText> Requests::logs(protocol::WorkloadId workload, uint64_t offset) {
  return services_.logs.read(workload, offset);
}

Result<> Requests::keep_log(protocol::WorkloadId workload, const control::LogText& log) {
  if (copies_.list(workload).empty() || find_primary(workload))
    return fail("host {} is not its standby", identity_.name);
  services_.logs.keep(workload, log);
  return {};
}

Result<CopyRef> Requests::find_primary(protocol::WorkloadId workload) {
  Result<CopyRef> none = fail("host {} is not its primary", identity_.name);
  for (const CopyRef& reference : copies_.list(workload)) {
    const Result<bool> leads =
        reference.call([](Copy& copy) -> Result<bool> { return copy.primary() != nullptr; });
    if (leads == true) return reference;
    if (!leads && leads.error().code == ETIMEDOUT) none = tl::unexpected(leads.error());
  }
  return none;
}

Result<> Requests::with_primary(protocol::WorkloadId workload,
                                const std::function<Result<>(protocol::Primary&)>& action) {
  return CCR_TRY(find_primary(workload)).call([&](Copy& copy) -> Result<> {
    if (copy.primary() == nullptr) return fail("host {} is no longer its primary", identity_.name);
    copy.primary()->lull().disturb();
    return action(*copy.primary());
  });
}

Result<> Requests::withdraw(protocol::WorkloadId workload) {
  Result<> outcome = fail("host {} is not its primary", identity_.name);
  for (const CopyRef& reference : copies_.list(workload)) {
    if (outcome || reference.member().role == Role::kWitness) continue;
    outcome = reference.call(
        [](Copy& copy) { return copy.node() != nullptr ? copy.node()->withdraw() : fail("it is starting"); });
  }
  return outcome;
}

// A backlog of datagrams leaves first, while the guest still serves, for as long as it shrinks.
Result<> Requests::switchover(protocol::WorkloadId workload, bool may_settle_dispute) {
  const auto publisher_of = [](Copy& copy) -> Result<std::weak_ptr<copy::Publisher>> {
    return copy.publisher();
  };
  const CopyRef primary = CCR_TRY(find_primary(workload));
  const std::weak_ptr<copy::Publisher> weak = CCR_TRY(primary.call(publisher_of));
  const auto backlog = [&] {
    const std::shared_ptr<copy::Publisher> publisher = weak.lock();
    return publisher ? publisher->backlog(Clock::now()).value_or(0) : 0;
  };
  const Time limit = Clock::now() + kLongestDrain;
  for (uint64_t last = UINT64_MAX, left = backlog();
       left > kShortBacklog && left < last && Clock::now() < limit; last = std::exchange(left, backlog())) {
    if (!sleep_unless_stopped(kDrainLookInterval, services_.workers.stop_token())) break;
  }
  return switch_over_now(workload, may_settle_dispute);
}

Result<> Requests::switch_over_now(protocol::WorkloadId workload, bool may_settle_dispute) {
  relay_log_now(services_, CCR_TRY(find_primary(workload)));
  if (!standby_checks_.failing(standbys_to_check(gather(workload))).empty())
    return fail("a switchover needs its replicas in sync: the standby cannot use etcd");
  for (const Time limit = Clock::now() + protocol::kSwitchoverWait;;) {
    bool may_pass = false;
    Result<> asked = with_primary(workload, [&](protocol::Primary& primary) -> Result<> {
      if (!may_settle_dispute) CCR_TRY(check_undisputed(primary));
      const Time now = Clock::now();
      const protocol::Status status = primary.status(now);
      const auto stalls = [](const protocol::Follower& one) {
        return one.lag.is_brief() || one.leaving || one.readiness() == protocol::Readiness::kStalling ||
               one.readiness() == protocol::Readiness::kBehind;
      };
      may_pass = status.state == protocol::Status::State::kHolding ||
                 (!status.in_sync && std::ranges::any_of(primary.replicas().followers(), stalls));
      return primary.switch_over(now);
    });
    if (!may_pass || Clock::now() >= limit) return asked;
    std::this_thread::sleep_for(protocol::kRetryInterval);
  }
}

Result<> Requests::replace(protocol::WorkloadId workload, Role role, const std::string& target,
                           protocol::CopyId leaving) {
  return with_primary(workload, [&](protocol::Primary& primary) -> Result<> {
    CCR_TRY(check_undisputed(primary));
    return primary.replicas().replace(role, target, leaving);
  });
}

Result<> Requests::move_back(protocol::WorkloadId workload, Role role, const std::string& target) {
  CCR_TRY(with_primary(workload, [&](protocol::Primary& primary) -> Result<> {
    const bool was_late = std::ranges::count(primary.replicas().late_hosts(Clock::now()), target) > 0;
    return was_late ? fail("{} has been slow within the last 10 minutes", target) : Result<>();
  }));
  return replace(workload, role, target, 0);
}

Result<> Requests::evict(protocol::WorkloadId workload, protocol::CopyId standby, const std::string& reason) {
  return with_primary(
      workload, [&](protocol::Primary& primary) { return primary.evict(standby, reason, Clock::now()); });
}

Result<control::Verification> Requests::verify(protocol::WorkloadId workload, protocol::CopyId in_doubt) {
  return verify_copies(services_, CCR_TRY(find_primary(workload)), in_doubt);
}

Result<channel::FaultSample> Requests::faults(protocol::WorkloadId workload) {
  return CCR_TRY(find_primary(workload)).call([](Copy& copy) -> Result<channel::FaultSample> {
    if (copy.driver() == nullptr) return fail("its guest is not running");
    return copy.driver()->sample_faults();
  });
}

Result<uint64_t> Requests::digest(protocol::CopyId copy, uint64_t index) {
  const std::optional<CopyRef> replica = copies_.find(copy);
  if (!replica) return fail("host {} has no such copy", identity_.name);
  return digest_replica(*replica, index);
}

}  // namespace ccr::host
