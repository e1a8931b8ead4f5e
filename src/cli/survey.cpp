#include "cli/survey.h"

#include <algorithm>

#include "cli/jobs.h"

namespace ccr::cli {
namespace {

using control::State;
using protocol::Role;

constexpr size_t kMaxHostsAtOnce = 1024;
constexpr Duration kReportLimit = 2s;

Result<const control::CopyReport*> live_primary(const protocol::Record& record, const Reports& reports) {
  const std::string& host = record.primary.host;
  if (!record.halted.empty()) return fail("{}", record.halted);
  if (record.primary.id == 0) return fail("recovered, and waiting for a replica to take over");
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
  return replica.role == Role::kWitness ? "its copy is gone or damaged, see that host's log"
                                        : "its copy is gone";
}

// What each replica's host, if it was asked, knows of why nothing has taken over.
std::string describe_replicas(const protocol::Record& record, const Reports& reports) {
  std::string text;
  const auto add = [&](std::string_view part, const protocol::Member& replica) {
    const auto asked = reports.find(replica.address);
    if (asked == reports.end()) return;
    const std::string problem = problem_of(replica, asked->second);
    if (!problem.empty()) text += fmt::format("; {} {}: {}", part, replica.host, problem);
  };
  for (const protocol::Member& replica : record.replicas) add(name_of(replica.role), replica);
  if (record.bridge) {
    add("bridge on", record.bridge->log);
    add("lapsed witness", record.bridge->witness);
  }
  return text;
}

WorkloadStatus without_primary(const protocol::Record& record, std::string reason) {
  WorkloadStatus status{record, {.reason = std::move(reason)}};
  if (const auto* standby = record.replica(Role::kStandby)) status.report.standby = standby->host;
  if (const auto* witness = record.replica(Role::kWitness)) status.report.witness = witness->host;
  return status;
}

// For each workload, its primary if one runs, or else the copy with the latest record.
std::map<protocol::WorkloadId, const control::CopyReport*> best_informed_copies(const Reports& reports) {
  const auto rank = [](const control::CopyReport& copy) {
    return std::pair(copy.primary.has_value(), copy.record.version);
  };
  std::map<protocol::WorkloadId, const control::CopyReport*> best;
  for (const auto& [address, report] : reports) {
    if (!report) continue;
    for (const control::CopyReport& copy : report->copies) {
      const control::CopyReport*& known = best[copy.record.spec.id];
      if (known == nullptr || rank(copy) > rank(*known)) known = &copy;
    }
  }
  return best;
}

}  // namespace

Reports ask_hosts(const Cluster& cluster, const std::set<std::string>& addresses, Duration timeout) {
  Reports reports;
  std::vector<Reports::iterator> slots;
  slots.reserve(addresses.size());
  for (const std::string& address : addresses) slots.push_back(reports.try_emplace(address).first);
  in_parallel(slots.size(), kMaxHostsAtOnce, [&](size_t index) {
    slots[index]->second = cluster.host(slots[index]->first).report({}, timeout);
  });
  return reports;
}

std::vector<std::string> hosts_in(const protocol::Record& record) {
  std::vector<std::string> names{record.primary.host};
  for (const protocol::Member& replica : record.replicas) names.push_back(replica.host);
  return names;
}

std::set<std::string> addresses_in(const protocol::Record& record) {
  std::set<std::string> addresses{record.primary.address};
  for (const protocol::Member& replica : record.replicas) addresses.insert(replica.address);
  if (record.bridge) addresses.insert({record.bridge->log.address, record.bridge->witness.address});
  addresses.erase("");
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
  if (addresses.empty() || cluster.host(*addresses.begin()).report({}, kReportLimit)) return {};
  Result<> verdict = {};
  for (const auto& [address, report] : ask_hosts(cluster, addresses, kReportLimit)) {
    if (report) return {};
    if (report.error().code == EKEYREJECTED)
      verdict = fail("{}; nothing was changed", report.error().message);
  }
  CCR_TRY(cluster.pause(0s));  // an interrupted request says nothing about its host
  return verdict;
}

Result<> check_secret(const Cluster& cluster) {
  return check_secret(cluster, addresses_of(CCR_TRY(cluster.directory->hosts())));
}

WorkloadStatus assess(const protocol::Record& record, const Reports& reports) {
  const Result<const control::CopyReport*> primary = live_primary(record, reports);
  if (primary) return {record, *(*primary)->primary, (*primary)->epoch};
  const std::string details = record.halted.empty() ? describe_replicas(record, reports) : "";
  return without_primary(record, primary.error().message + details);
}

Result<WorkloadStatus> status_of(const Cluster& cluster, const protocol::Spec& spec) {
  const protocol::Lookup lookup = CCR_TRY(cluster.directory->lookup(spec.name, spec.id));
  if (lookup.state == protocol::Lookup::State::kDeleted) return fail("{} has been deleted", spec.name);
  if (lookup.state == protocol::Lookup::State::kMissing)
    return fail("etcd has lost the record of {}", spec.name);
  const std::string& address = lookup.record.primary.address;
  return assess(lookup.record, {{address, cluster.host(address).report(spec.id, kReportLimit)}});
}

std::set<std::string> hosts_with_unrecorded_copies(const std::vector<directory::HostInfo>& hosts,
                                                   const std::vector<protocol::Record>& records) {
  std::map<std::string, uint64_t> recorded;
  for (const protocol::Record& record : records) {
    for (const std::string& host : hosts_in(record)) ++recorded[host];
  }
  std::set<std::string> addresses;
  for (const directory::HostInfo& host : hosts) {
    if (host.primaries + host.standbys + host.witnesses > recorded[host.name]) addresses.insert(host.address);
  }
  return addresses;
}

Result<std::vector<WorkloadStatus>> lost_workloads(const Cluster& cluster,
                                                   const std::vector<protocol::Record>& records,
                                                   const Reports& reports, const std::string& name) {
  std::map<protocol::WorkloadId, const control::CopyReport*> unlisted = best_informed_copies(reports);
  for (const protocol::Record& record : records) unlisted.erase(record.spec.id);
  std::vector<WorkloadStatus> lost;
  for (const auto& [id, copy] : unlisted) {
    if (!name.empty() && copy->record.spec.name != name) continue;
    // It may have been created just now, or deleted while this host was away.
    const protocol::Lookup lookup = CCR_TRY(cluster.directory->lookup(copy->record.spec.name, id));
    if (lookup.state != protocol::Lookup::State::kMissing) continue;
    WorkloadStatus status = without_primary(
        copy->record, fmt::format("etcd has lost its record: run `ccr recover {}`", copy->record.spec.name));
    if (copy->primary) status.report.state = State::kHolding;
    lost.push_back(std::move(status));
  }
  return lost;
}

}  // namespace ccr::cli
