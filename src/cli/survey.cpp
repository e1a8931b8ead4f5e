#include "cli/survey.h"

#include <algorithm>

#include "cli/jobs.h"

namespace ccr::cli {
namespace {

using control::State;
using protocol::Role;

constexpr size_t kMaxHostsAtOnce = 1024;
constexpr Duration kReportLimit = 2s;
constexpr Duration kLapseLimit = 8s;  // outlasts a dead host's registration
constexpr Duration kLapsePollInterval = 250ms;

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
  const auto unusable = std::ranges::find(report->unusable, replica.id, &control::UnusableCopy::id);
  if (unusable != report->unusable.end()) return unusable->describe();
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

WorkloadStatus without_primary(const protocol::Record& record, std::string reason) {
  WorkloadStatus status{record, {.reason = std::move(reason)}};
  if (const auto* standby = record.replica(Role::kStandby)) status.report.standby = standby->host;
  if (const auto* witness = record.replica(Role::kWitness)) status.report.witness = witness->host;
  return status;
}

// For each workload, its primary if one runs, or else the copy with the latest record.
std::map<protocol::WorkloadId, control::CopyReport> best_informed_copies(const Reports& reports) {
  const auto rank = [](const control::CopyReport& copy) {
    return std::pair(copy.primary.has_value(), copy.record.version);
  };
  std::map<protocol::WorkloadId, control::CopyReport> best;
  const auto consider = [&](const control::CopyReport& copy) {
    control::CopyReport& known = best.try_emplace(copy.record.spec.id, copy).first->second;
    if (rank(copy) > rank(known)) known = copy;
  };
  for (const auto& [address, report] : reports) {
    if (!report) continue;
    for (const control::CopyReport& copy : report->copies) consider(copy);
    for (const control::UnusableCopy& copy : report->unusable) {
      if (copy.record && copy.id != 0) consider({.record = *copy.record});
    }
  }
  for (const protocol::Record& record : records_of_absent_copies(reports))
    best.try_emplace(record.spec.id, control::CopyReport{.record = record});
  return best;
}

// Its primary may still serve, but nothing can take over.
WorkloadStatus with_unreadable_record(const directory::UnreadableRecord& record,
                                      const std::map<protocol::WorkloadId, control::CopyReport>& copies) {
  for (const auto& [id, copy] : copies) {
    if (copy.record.spec.name != record.name || !copy.primary) continue;
    WorkloadStatus status{copy.record, *copy.primary, copy.epoch};
    status.report.state = std::min(status.report.state, State::kUnprotected);
    status.report.reason = record.describe();
    return status;
  }
  return without_primary({.spec = {.name = record.name}}, record.describe());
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
  in_parallel(slots.size(), kMaxHostsAtOnce, [&](size_t index) {
    auto& [address, report] = *slots[index];
    const Time deadline = Clock::now() + timeout;
    report = cluster.host(address).report({}, timeout);
    if (!report && report.error().code == EHOSTUNREACH && Clock::now() >= deadline)
      report.error().code = ETIMEDOUT;
  });
  return reports;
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

std::vector<protocol::Record> records_of_absent_copies(const Reports& reports) {
  std::map<protocol::WorkloadId, const protocol::Record*> latest;
  for (const auto& [address, report] : reports) {
    if (!report) continue;
    for (const protocol::Record& record : report->last_records) {
      const protocol::Record*& known = latest[record.spec.id];
      if (known == nullptr || known->version < record.version) known = &record;
    }
  }
  const auto has_answered = [&](const std::string& address) {
    return reports.contains(address) && reports.at(address).has_value();
  };
  std::vector<protocol::Record> records;
  for (const auto& [id, record] : latest) {
    if (!std::ranges::all_of(addresses_in(*record), has_answered)) records.push_back(*record);
  }
  return records;
}

std::string id_text(const protocol::Spec& spec) { return fmt::format("{:016x}", spec.id); }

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

WorkloadStatus assess(const protocol::Record& record, const Reports& reports) {
  const Result<const control::CopyReport*> primary = live_primary(record, reports);
  if (primary) return {record, *(*primary)->primary, (*primary)->epoch, describe_unusable(record, reports)};
  const std::string details = record.halted.empty() ? describe_replicas(record, reports) : "";
  WorkloadStatus status = without_primary(record, primary.error().message + details);
  status.unusable = describe_unusable(record, reports);
  return status;
}

bool may_be_running(const protocol::Record& record, const Reports& reports,
                    const std::vector<directory::HostInfo>& registered) {
  if (!record.halted.empty() || record.primary.id == 0) return false;
  const Result<control::HostReport>& report = reports.at(record.primary.address);
  return !report && report.error().code == ETIMEDOUT &&
         addresses_of(registered).contains(record.primary.address);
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

Result<std::vector<WorkloadStatus>> lost_workloads(const Cluster& cluster, const directory::Listing& listing,
                                                   const Reports& reports, const std::string& name) {
  std::map<protocol::WorkloadId, control::CopyReport> unlisted = best_informed_copies(reports);
  for (const protocol::Lookup& lookup : listing.readable) unlisted.erase(lookup.record.spec.id);
  std::vector<WorkloadStatus> lost;
  for (const directory::UnreadableRecord& record : listing.unreadable) {
    lost.push_back(with_unreadable_record(record, unlisted));
    std::erase_if(unlisted, [&](const auto& entry) { return entry.second.record.spec.name == record.name; });
  }
  for (const auto& [id, copy] : unlisted) {
    if (!name.empty() && copy.record.spec.name != name) continue;
    // It may have been created just now, or deleted while this host was away.
    const protocol::Lookup lookup = CCR_TRY(cluster.directory->lookup(copy.record.spec.name, id));
    if (lookup.state != protocol::Lookup::State::kMissing) continue;
    WorkloadStatus status = without_primary(
        copy.record, fmt::format("etcd has lost its record: run `ccr recover {}`", copy.record.spec.name));
    // It goes on until its next read of etcd.
    if (copy.primary) status.report.state = std::min(copy.primary->state, State::kUnprotected);
    status.unusable = describe_unusable(copy.record, reports);
    lost.push_back(std::move(status));
  }
  return lost;
}

Result<std::vector<protocol::Record>> find_lost_records(const Cluster& cluster) {
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  std::vector<protocol::Record> records;
  records.reserve(listing.readable.size());
  for (const protocol::Lookup& lookup : listing.readable) records.push_back(lookup.record);
  const std::set<std::string> suspects = hosts_with_unrecorded_copies(hosts, records);
  Reports reports = ask_hosts(cluster, addresses_of(hosts), kReportLimit);
  std::erase_if(reports, [&](const auto& one) { return !one.second && !suspects.contains(one.first); });
  for (const auto& [address, problem] : CCR_TRY(outwait_silent_hosts(cluster, reports)))
    return fail("{}, and it holds copies that etcd does not list", problem);
  std::vector<protocol::Record> lost;
  for (WorkloadStatus& status : CCR_TRY(lost_workloads(cluster, listing, reports, ""))) {
    if (status.record.spec.id != 0) lost.push_back(std::move(status.record));
  }
  return lost;
}

}  // namespace ccr::cli
