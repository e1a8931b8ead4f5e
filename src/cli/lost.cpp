#include "cli/lost.h"

#include <algorithm>

namespace ccr::cli {
namespace {

using control::State;

constexpr Duration kReportLimit = 2s;

// The last record that these hosts remember of each workload, if it names a host that has not answered.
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

bool is_known_deleted(const Survey& survey, protocol::WorkloadId workload) {
  return std::ranges::any_of(survey.notaries, [&](const auto& answer) {
    const Result<notary::Holdings>& held = answer.second;
    return held && held->entries.contains(workload) && held->entries.at(workload).is_deleted;
  });
}

std::vector<protocol::Spec> specs_since(const std::vector<protocol::Record>& records, const Survey& survey) {
  std::vector<protocol::Spec> specs;
  std::map<protocol::WorkloadId, protocol::Rank> ranks;
  for (const protocol::Record& record : records) {
    specs.push_back(record.spec);
    ranks[record.spec.id] = rank_of(record);
  }
  for (const auto& [address, held] : survey.notaries) {
    if (!held) continue;
    for (const auto& [id, entry] : held->entries) {
      if (entry.record && ranks.contains(id) && rank_of(*entry.record) > ranks.at(id))
        specs.push_back(entry.record->spec);
    }
  }
  return specs;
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
  return without_primary({.spec = {.name = record.name}}, record.describe(), {});
}

}  // namespace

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

std::map<protocol::WorkloadId, control::CopyReport> unlisted_workloads(const directory::Listing& listing,
                                                                       const Survey& survey) {
  std::set<protocol::WorkloadId> listed;
  for (const protocol::Lookup& lookup : listing.readable) listed.insert(lookup.record.spec.id);
  const auto rank = [](const control::CopyReport& copy) {
    return std::pair(copy.primary.has_value(), rank_of(copy.record));
  };
  std::map<protocol::WorkloadId, control::CopyReport> best;
  const auto consider = [&](const control::CopyReport& copy) {
    if (listed.contains(copy.record.spec.id)) return;
    control::CopyReport& known = best.try_emplace(copy.record.spec.id, copy).first->second;
    if (rank(copy) > rank(known)) known = copy;
  };
  const auto consider_without_copy = [&](const protocol::Record& record) {
    if (!listed.contains(record.spec.id) && !is_known_deleted(survey, record.spec.id))
      consider({.record = record});
  };
  for (const auto& [address, report] : survey.reports) {
    if (!report) continue;
    std::ranges::for_each(report->copies, consider);
    for (const control::UnusableCopy& copy : report->unusable) {
      if (copy.record && copy.id != 0) consider({.record = *copy.record});
    }
  }
  std::ranges::for_each(records_of_absent_copies(survey.reports), consider_without_copy);
  for (const auto& [address, held] : survey.notaries) {
    if (!held) continue;
    for (const auto& [id, entry] : held->entries) {
      if (entry.record) consider_without_copy(*entry.record);
    }
  }
  return best;
}

Result<std::vector<WorkloadStatus>> lost_workloads(const Cluster& cluster, const directory::Listing& listing,
                                                   const Survey& survey, const std::string& name) {
  std::map<protocol::WorkloadId, control::CopyReport> unlisted = unlisted_workloads(listing, survey);
  std::vector<WorkloadStatus> lost;
  for (const directory::UnreadableRecord& record : listing.unreadable) {
    lost.push_back(with_unreadable_record(record, unlisted));
    std::erase_if(unlisted, [&](const auto& entry) { return entry.second.record.spec.name == record.name; });
  }
  for (const auto& [id, copy] : unlisted) {
    const protocol::Spec& spec = copy.record.spec;
    if (!name.empty() && spec.name != name) continue;
    // It may have been created just now, or deleted while this host was away.
    if (CCR_TRY(cluster.directory->lookup(spec.name, id)).state != protocol::Lookup::State::kMissing)
      continue;
    std::string reason = is_known_deleted(survey, id)
                             ? describe_leftover(spec)
                             : fmt::format("etcd has lost its record: run `ccr recover {}`", spec.name);
    WorkloadStatus& status =
        lost.emplace_back(without_primary(copy.record, std::move(reason), survey.reports));
    // It may still release, but nothing could take over.
    if (copy.primary) status.report.state = std::min(copy.primary->state, State::kUnprotected);
  }
  return lost;
}

Result<std::vector<LostRecord>> find_lost_records(const Cluster& cluster) {
  return CCR_TRY(find_held_records(cluster)).lost;
}

Result<HeldRecords> find_held_records(const Cluster& cluster) {
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  std::vector<protocol::Record> records;
  records.reserve(listing.readable.size());
  for (const protocol::Lookup& lookup : listing.readable) records.push_back(lookup.record);
  const std::set<std::string> suspects = hosts_with_unrecorded_copies(hosts, records);
  Survey survey;
  survey.extend(cluster, addresses_of(hosts), addresses_of(hosts), kReportLimit);
  std::erase_if(survey.reports,
                [&](const auto& one) { return !one.second && !suspects.contains(one.first); });
  for (const auto& [address, problem] : CCR_TRY(outwait_silent_hosts(cluster, survey.reports)))
    return fail("{}, and it holds copies that etcd does not list", problem);
  HeldRecords held{.listed = specs_since(records, survey)};
  for (const WorkloadStatus& status : CCR_TRY(lost_workloads(cluster, listing, survey, "")))
    held.lost.push_back({status.record, is_known_deleted(survey, status.record.spec.id)});
  return held;
}

}  // namespace ccr::cli
