#include "cli/survey.h"

#include <algorithm>

#include "cli/jobs.h"
#include "control/full_of_log.h"
#include "protocol/record/legacy.h"

namespace ccr::cli {
namespace {

using control::State;
using protocol::Role;

// Each report costs a handshake, and tests of etcd. A thousand at one moment would keep a failover's swap
// waiting.
constexpr size_t kHostsAtOnce = 32;
constexpr Duration kAskAnotherAfter = 5ms;
constexpr Duration kReportLimit = 2s;
constexpr Duration kLapseLimit = 8s;  // outlasts a dead host's registration
constexpr Duration kLapsePollInterval = 250ms;

Result<const control::CopyReport*> live_primary(const protocol::Record& record, const Reports& reports) {
  const std::string& host = record.primary.host;
  if (!record.halted.empty()) return fail("{}", record.halted);
  if (record.primary.id == 0) return fail("recovered, and waiting for a replica to take over");
  if (!reports.contains(record.primary.address)) return fail("there was no time to ask {}", host);
  const Result<control::HostReport>& report = reports.at(record.primary.address);
  if (!report) return fail("the primary's host {} does not answer: {}", host, report.error().message);
  if (std::ranges::count(report->stuck, record.primary.id, &control::StuckCopy::id) > 0) {
    return fail("the primary on {} is stuck", host);
  }
  const auto copy = std::ranges::find_if(report->copies, [&](const control::CopyReport& candidate) {
    return candidate.member.id == record.primary.id && candidate.primary;
  });
  if (copy == report->copies.end()) return fail("the primary is not running on {}", host);
  if (copy->term != record.term) {
    return fail("the primary on {} is in term {}, but etcd has term {}", host, copy->term, record.term);
  }
  return &*copy;
}

std::string problem_of(const protocol::Member& replica, const Result<control::HostReport>& report) {
  if (!report) return "its host does not answer";
  if (std::ranges::count(report->stuck, replica.id, &control::StuckCopy::id) > 0) return "its copy is stuck";
  const auto copy = std::ranges::find(report->copies, replica.id,
                                      [](const control::CopyReport& one) { return one.member.id; });
  if (copy != report->copies.end()) return copy->problem;
  const auto unusable = std::ranges::find(report->unusable, replica.id, &control::UnusableCopy::id);
  if (unusable != report->unusable.end()) return unusable->describe();
  return replica.role == Role::kWitness ? "its copy is gone or damaged, see that host's log"
                                        : "its copy is gone";
}

// What each replica's host, if it was asked, knows of why nothing has taken over, or the guest is throttled.
std::string describe_replicas(const protocol::Record& record, const Reports& reports) {
  std::string text;
  const auto add = [&](std::string_view part, const protocol::Member& replica) {
    const auto asked = reports.find(replica.address);
    if (asked == reports.end()) return;
    const std::string problem = problem_of(replica, asked->second);
    if (!problem.empty()) text += fmt::format("; {} {}: {}", part, replica.host, problem);
  };
  for (const protocol::Member& replica : record.replicas) add(name_of(replica.role), replica);
  if (!text.empty() && record.has_notaries() && record.witnesses().size() == 1)
    text += fmt::format("; if that lasts, try `ccr recover {}`", record.spec.name);
  if (record.bridge) {
    add("bridge on", record.bridge->log);
    add("lapsed witness", record.bridge->witness);
  }
  return text;
}

std::vector<std::string> describe_unusable(const protocol::Record& record, const Reports& reports) {
  std::vector<std::string> lines;
  for (const auto& [address, report] : reports) {
    if (!report) continue;
    for (const control::UnusableCopy& copy : report->unusable) {
      if (belongs_to(copy, record)) lines.push_back(fmt::format("on {}, {}", copy.host, copy.describe()));
    }
  }
  return lines;
}

void add_awaited(WorkloadStatus& status, const std::vector<std::string>& hosts) {
  std::set<std::string> all(hosts.begin(), hosts.end());
  all.insert(status.awaited.begin(), status.awaited.end());
  status.awaited.assign(all.begin(), all.end());
}

// What its copies say that they wait for. If no replica is there to say, it waits for those that are silent.
void add_awaited_by_copies(WorkloadStatus& status, const Evidence& evidence) {
  std::vector<std::string> silent;
  bool has_replica = false;
  for (const protocol::Member& member : members_and_bridge(status.record)) {
    if (status.record.has_replica(member.id) && evidence.is_silent(member)) silent.push_back(member.host);
    const CopyAnswer* copy = evidence.find_copy(member.id);
    if (copy == nullptr) continue;
    add_awaited(status, copy->awaited);
    has_replica |= copy->complete && status.record.has_replica(member.id);
  }
  if (!has_replica) add_awaited(status, silent);
}

// False if no host answers.
Result<bool> is_secret_accepted(const Cluster& cluster, const std::set<std::string>& addresses) {
  if (!addresses.empty() && cluster.host(*addresses.begin()).report({}, kReportLimit)) return true;
  Result<bool> verdict = false;
  for (const auto& [address, report] : ask_hosts(cluster, addresses, kReportLimit)) {
    if (report) return true;
    if (report.error().code == EKEYREJECTED)
      verdict = fail("{}; nothing was changed", report.error().message);
  }
  CCR_TRY(cluster.pause(0s));  // an interrupted request says nothing about its host
  return verdict;
}

}  // namespace

Reports ask_hosts(const Cluster& cluster, const std::set<std::string>& addresses, Duration timeout) {
  Reports reports;
  std::vector<Reports::iterator> slots;
  slots.reserve(addresses.size());
  for (const std::string& address : addresses) slots.push_back(reports.try_emplace(address).first);
  in_parallel(slots.size(), kHostsAtOnce, kAskAnotherAfter, [&](size_t index) {
    auto& [address, report] = *slots[index];
    const Time deadline = Clock::now() + timeout;
    report = cluster.host(address).report({}, timeout);
    if (!report && report.error().code == EHOSTUNREACH && Clock::now() >= deadline)
      report.error().code = ETIMEDOUT;
  });
  return reports;
}

bool Survey::extend(const Cluster& cluster, std::set<std::string> hosts, std::set<std::string> as_notaries,
                    Duration timeout) {
  std::erase_if(hosts, [&](const std::string& address) { return reports.contains(address); });
  std::erase_if(as_notaries, [&](const std::string& address) { return notaries.contains(address); });
  if (hosts.empty() && as_notaries.empty()) return false;
  in_parallel(as_notaries.empty() ? 1 : 2, 2, [&](size_t part) {
    if (part == 0) reports.merge(ask_hosts(cluster, hosts, timeout));
    if (part == 1) notaries.merge(cluster.notaries->read(as_notaries, {}, timeout));
  });
  return true;
}

Evidence Survey::evidence_of(protocol::WorkloadId workload, std::optional<protocol::Record> stored) const {
  Evidence evidence{.stored = std::move(stored)};
  for (const auto& [address, report] : reports) add_report(evidence, address, report, workload);
  for (const auto& [address, held] : notaries) {
    if (held && held->entries.contains(workload))
      evidence.notaries.push_back({held->notary, held->entries.at(workload), held->can_write});
  }
  // One that has missed every round so far can still sign, and a stand-in can promise.
  std::vector<protocol::Notary> named;
  for (const protocol::Record* record : evidence.all_records()) {
    named.insert(named.end(), record->notaries.begin(), record->notaries.end());
    named.insert(named.end(), record->sealers.begin(), record->sealers.end());
  }
  for (const auto& [address, held] : notaries) {
    if (held && !held->entries.contains(workload) &&
        std::ranges::any_of(named, std::bind_front(protocol::stands_in_for, std::cref(held->notary))))
      evidence.notaries.push_back({held->notary, {}, held->can_write});
  }
  return evidence;
}

Result<std::map<std::string, std::string>> outwait_silent_hosts(const Cluster& cluster, Reports& reports) {
  for (const Time limit = Clock::now() + kLapseLimit;; CCR_TRY(cluster.pause(kLapsePollInterval))) {
    CCR_TRY(cluster.pause(0s));  // an interrupted request says nothing about its host
    std::map<std::string, std::string> unreached;
    if (std::ranges::all_of(reports, [](const auto& one) { return one.second.has_value(); }))
      return unreached;
    std::set<std::string> addresses;
    for (const directory::HostInfo& host : CCR_TRY(cluster.directory->hosts())) {
      const auto asked = reports.find(host.address);
      if (asked == reports.end() || asked->second) continue;
      addresses.insert(host.address);
      unreached[host.address] = fmt::format("{} is running, but does not answer this command ({})", host.name,
                                            asked->second.error().message);
    }
    if (unreached.empty() || Clock::now() >= limit) return unreached;
    for (auto& [address, report] : ask_hosts(cluster, addresses, kReportLimit))
      reports[address] = std::move(report);
  }
}

std::string id_text(const protocol::Spec& spec) { return fmt::format("{:016x}", spec.id); }

std::string describe_leftover(const protocol::Spec& spec) {
  return fmt::format(
      "it was deleted, and etcd has forgotten that: `ccr delete {}` destroys what is left of it",
      id_text(spec));
}

std::vector<std::string> hosts_in(const protocol::Record& record) {
  std::vector<std::string> names{record.primary.host};
  for (const protocol::Member& replica : record.replicas) names.push_back(replica.host);
  for (const protocol::Member& laggard : record.lagging) names.push_back(laggard.host);
  return names;
}

std::set<std::string> addresses_in(const protocol::Record& record) {
  std::set<std::string> addresses;
  for (const protocol::Member& member : members_and_bridge(record)) addresses.insert(member.address);
  addresses.erase("");
  return addresses;
}

std::set<std::string> all_addresses_in(const protocol::Record& record,
                                       const std::vector<directory::HostInfo>& registered) {
  std::set<std::string> addresses = addresses_in(record);
  for (const auto* list : {&record.notaries, &record.sealers}) {
    for (const protocol::Notary& notary : *list) {
      addresses.insert(notary.address);
      const auto host = std::ranges::find(registered, notary.disk, &directory::HostInfo::disk);
      if (host != registered.end()) addresses.insert(host->address);
    }
  }
  return addresses;
}

std::set<std::string> addresses_of(const std::vector<directory::HostInfo>& hosts) {
  std::set<std::string> addresses;
  for (const directory::HostInfo& host : hosts) addresses.insert(host.address);
  return addresses;
}

directory::HostInfo with_report(const directory::HostInfo& listed, const control::HostReport& report) {
  directory::HostInfo host = report.host;
  host.draining = listed.draining;  // which only etcd knows
  return host;
}

Result<> check_secret(const Cluster& cluster, const std::set<std::string>& addresses) {
  CCR_TRY(is_secret_accepted(cluster, addresses));
  return {};
}

Result<> check_secret(const Cluster& cluster) {
  return check_secret(cluster, addresses_of(CCR_TRY(cluster.directory->hosts())));
}

Result<> prove_secret(const Cluster& cluster, const std::set<std::string>& addresses) {
  if (CCR_TRY(is_secret_accepted(cluster, addresses))) return {};
  return fail("no host answers, so the secret cannot be checked; nothing was changed");
}

bool belongs_to(const control::UnusableCopy& copy, const protocol::Record& record) {
  return copy.record ? copy.record->spec.id == record.spec.id : copy.id != 0 && record.names(copy.id);
}

WorkloadStatus without_primary(const protocol::Record& record, std::string reason, const Reports& reports) {
  WorkloadStatus status{record, {.reason = std::move(reason)}, 0, describe_unusable(record, reports)};
  if (const auto* standby = record.replica(Role::kStandby)) status.report.standby = standby->host;
  if (const auto* witness = record.replica(Role::kWitness)) status.report.witness = witness->host;
  return status;
}

WorkloadStatus assess(const protocol::Record& record, const Reports& reports) {
  const Result<const control::CopyReport*> primary = live_primary(record, reports);
  if (!primary) {
    const std::string details = record.halted.empty() ? describe_replicas(record, reports) : "";
    return without_primary(record, primary.error().message + details, reports);
  }
  // etcd and the other hosts were asked at other moments, and only this record goes with the report.
  WorkloadStatus status{(*primary)->record, *(*primary)->primary, (*primary)->epoch,
                        describe_unusable(record, reports)};
  add_awaited(status, (*primary)->awaited);
  if (!status.report.throttled.empty()) status.report.throttled += describe_replicas(status.record, reports);
  for (const protocol::Member& replica : status.record.replicas) {
    const auto asked = reports.find(replica.address);
    if (asked != reports.end() && problem_of(replica, asked->second).ends_with(control::kFullOfHeldLog) &&
        !status.is(State::kProtected))
      status.report.reason += fmt::format("; witness {}: {}", replica.host, control::kFullOfHeldLog);
  }
  return status;
}

bool is_throttled(const protocol::Record& record, const Reports& reports) {
  const Result<const control::CopyReport*> primary = live_primary(record, reports);
  return primary && !(*primary)->primary->throttled.empty();
}

bool is_confirmed(const protocol::Record& stored, const Reports& reports) {
  const Result<const control::CopyReport*> primary = live_primary(stored, reports);
  if (!primary) return false;
  const protocol::Record& known = (*primary)->record;
  return known == stored || (!known.has_notaries() && !stored.has_notaries());
}

// A record's parent is sealed, so any sealed one from before that parent is out of date.
protocol::Record record_in_force(const protocol::Record& stored, const Survey& survey) {
  const Evidence evidence = survey.evidence_of(stored.spec.id, stored);
  const protocol::Record* sealed = evidence.newest_sealed();
  const bool is_current =
      sealed != nullptr && std::pair(generation_of(*sealed), sealed->version + 1) >= rank_of(stored);
  return is_current ? *sealed : stored;
}

WorkloadStatus assess_stored(const protocol::Record& stored, const Survey& survey) {
  if (is_confirmed(stored, survey.reports)) return assess(stored, survey.reports);
  WorkloadStatus status = assess(record_in_force(stored, survey), survey.reports);
  const Evidence evidence = survey.evidence_of(stored.spec.id, stored);
  if (!status.is(State::kDown)) return status;
  const LastRecord last = find_last_record(evidence);
  if (last.is_deleted) return without_primary(stored, describe_leftover(stored.spec), survey.reports);
  if (!last.record.has_notaries())
    return without_primary(stored, std::string(protocol::kIsUnopened), survey.reports);
  add_awaited_by_copies(status, evidence);
  const auto was_asked = [&](const protocol::Notary& one) { return survey.notaries.contains(one.address); };
  if (!last.record.has_notaries() || !std::ranges::all_of(last.record.notaries, was_asked)) return status;
  add_awaited(status, last.awaited);
  if (!last.is_proven) status.report.reason += "; " + last.doubt;
  return status;
}

bool may_be_running(const protocol::Record& record, const Reports& reports,
                    const std::vector<directory::HostInfo>& registered) {
  if (!record.halted.empty() || record.primary.id == 0) return false;
  if (!reports.contains(record.primary.address)) return true;
  const Result<control::HostReport>& report = reports.at(record.primary.address);
  return !report && report.error().code == ETIMEDOUT &&
         std::ranges::count(registered, record.primary.address, &directory::HostInfo::address) > 0;
}

Result<WorkloadStatus> status_of(const Cluster& cluster, const protocol::Spec& spec) {
  using enum protocol::Lookup::State;
  protocol::Lookup lookup = CCR_TRY(cluster.directory->lookup(spec.name, spec.id));
  const auto ask_primary = [&]() -> Reports {
    const std::string& address = lookup.record.primary.address;
    return {{address, cluster.host(address).report(spec.id, kReportLimit)}};
  };
  Reports reports;
  if (lookup.state == kFound) reports = ask_primary();
  if (lookup.state == kFound && !is_confirmed(lookup.record, reports)) {
    const protocol::Record stored = lookup.record;
    lookup = CCR_TRY(cluster.notaries->seal(lookup));
    if (lookup.state == kFound && lookup.record != stored) reports = ask_primary();
  }
  if (lookup.state == kDeleted) return fail("{} has been deleted", spec.name);
  if (lookup.state == kMissing) return fail("etcd has lost the record of {}", spec.name);
  if (lookup.state == kFound) return assess(lookup.record, reports);
  Survey survey{std::move(reports)};
  survey.extend(cluster, addresses_in(lookup.record), all_addresses_in(lookup.record), kReportLimit);
  return assess_stored(lookup.record, survey);
}

}  // namespace ccr::cli
