#include "cli/cases.h"

#include "cli/lost.h"
#include "cli/terminal.h"
#include "control/placement.h"

namespace ccr::cli {
namespace {

using protocol::Lookup;

constexpr Duration kRegistrationTime = 2s;  // for a host to notice that etcd has forgotten it
constexpr Duration kReportLimit = 3s;
constexpr Duration kNotaryLimit = 2s;

struct Answers {
  Survey survey;
  std::map<std::string, std::string> unreached;
};

// The notaries go first, so that no note is later than the copies' reports.
void ask_in_order(const Cluster& cluster, Survey& survey, const std::set<std::string>& addresses) {
  survey.extend(cluster, {}, addresses, kNotaryLimit);
  survey.extend(cluster, addresses, {}, kReportLimit);
}

// Those that a copy's record names, or any other record that is later than etcd's.
std::set<std::string> leads_in(const Survey& survey, const std::vector<Lookup>& stored) {
  std::set<std::string> leads;
  const auto follow_if_later = [&](const protocol::Record& record) {
    if (std::ranges::none_of(stored, [&](const Lookup& one) {
          return one.record.spec.id == record.spec.id && rank_of(one.record) > rank_of(record);
        }))
      leads.merge(all_addresses_in(record));
  };
  for (const auto& [address, report] : survey.reports) {
    if (!report) continue;
    for (const control::CopyReport& copy : report->copies) leads.merge(all_addresses_in(copy.record));
    std::ranges::for_each(report->last_records, follow_if_later);
  }
  for (const auto& [address, held] : survey.notaries) {
    if (!held) continue;
    for (const auto& [id, entry] : held->entries) {
      if (entry.record) follow_if_later(*entry.record);
    }
  }
  return leads;
}

// Asks the registered hosts, and then any others that a record names.
Result<Answers> ask_everyone(const Cluster& cluster, const std::vector<Lookup>& stored) {
  std::set<std::string> unasked = addresses_of(CCR_TRY(cluster.directory->hosts()));
  for (const Lookup& lookup : stored) unasked.merge(all_addresses_in(lookup.record));
  Answers answers;
  while (!unasked.empty()) {
    Survey fresh;
    ask_in_order(cluster, fresh, unasked);
    answers.unreached.merge(CCR_TRY(outwait_silent_hosts(cluster, fresh.reports)));
    // A host may have come up meanwhile.
    std::erase_if(fresh.notaries,
                  [&](const auto& one) { return !one.second && fresh.reports.at(one.first); });
    fresh.extend(cluster, {}, unasked, kNotaryLimit);
    unasked = leads_in(fresh, stored);
    answers.survey.reports.merge(fresh.reports);
    answers.survey.notaries.merge(fresh.notaries);
    std::erase_if(unasked, [&](const std::string& one) { return answers.survey.reports.contains(one); });
  }
  return answers;
}

void ask_after_witnesses(const Cluster& cluster, Evidence& evidence, const protocol::Record& last) {
  if (!last.has_notaries()) return;
  for (const protocol::Member& witness : last.witnesses()) {
    const bool may_be_lost = evidence.answered.contains(witness.host) &&
                             !evidence.stuck.contains(witness.id) &&
                             evidence.find_copy(witness.id) == nullptr;
    if (may_be_lost && control::is_lost(witness, *cluster.directory, cluster.security, cluster.stop))
      evidence.lost.insert(witness.id);
  }
}

// A former primary or standby may have a stopgap log, and a former witness a copy.
void note_gaps(Case& found, const Answers& answers) {
  std::set<std::string> named;
  for (const protocol::Record* record : found.evidence.all_records()) named.merge(all_addresses_in(*record));
  for (const auto& [address, problem] : answers.unreached) {
    if (named.contains(address)) found.withheld = problem;
  }
  for (const auto& [address, report] : answers.survey.reports) {
    if (!report) continue;
    const std::string& host = report->host.name;
    if (report->is_reading_stopgaps) found.reading_logs.push_back(address);
    if (std::ranges::count(report->stuck, found.spec.name, &control::StuckCopy::workload) > 0)
      found.withheld = fmt::format("its copy on {} is stuck", host);
    if (!report->unreadable_stopgaps.empty())
      found.withheld = fmt::format("{} cannot read the stopgap log {}", host, report->unreadable_stopgaps[0]);
  }
}

Case make_case(const Cluster& cluster, const protocol::Spec& spec, const Lookup* stored,
               const Answers& answers) {
  Case found{spec, answers.survey.evidence_of(
                       spec.id, stored != nullptr ? std::optional(stored->record) : std::nullopt)};
  Evidence& evidence = found.evidence;
  if (stored != nullptr) found.revision = stored->revision;
  evidence.predates_restore = found.revision < 0;
  evidence.lacks_proof = stored != nullptr && stored->lacks_proof;
  for (const auto& [address, report] : answers.survey.reports) {
    if (!report) continue;
    for (const control::UnusableCopy& copy : report->unusable) {
      if (belongs_to(copy, evidence.stored.value_or(protocol::Record{spec})))
        found.unusable.emplace_back(address, copy);
    }
    for (const auto& [path, piece] : report->stopgap_files) {
      if (piece.workload == spec.id) found.log_pieces.push_back({address, path, piece.last});
    }
  }
  if (evidence.is_empty()) return found;
  const protocol::Record last = find_last_record(evidence).record;
  ask_after_witnesses(cluster, evidence, last);
  for (const auto& [address, problem] : answers.unreached) {
    if (!last.has_notaries() || addresses_in(last).contains(address)) found.unreached = problem;
  }
  note_gaps(found, answers);
  return found;
}

// Or `ccr delete` of that name, or `ccr apply --prune`, would destroy the workload whose id it is.
Result<> check_name(const Case& found) {
  if (!found.evidence.lacks_proof) return {};
  for (const protocol::Record* record : found.evidence.hosts_records()) {
    if (record->spec.name == found.spec.name || record->version == 0) continue;
    return fail("etcd's record of {0} has the id of {1}, and is forged: delete the key /ccr/workloads/{0}",
                found.spec.name, record->spec.name);
  }
  return {};
}

}  // namespace

std::string Case::describe() const {
  std::set<std::string> hosts;
  for (const CopyAnswer& copy : evidence.copies) hosts.insert(copy.member.host);
  for (const auto& [address, copy] : unusable) hosts.insert(copy.host);
  return fmt::format("{} ({} on port {}, {}{})", id_text(spec), spec.name, spec.port,
                     hosts.empty() ? "with no copy" : "with copies on ", fmt::join(hosts, ", "));
}

// Records are read before copies, so a swap in between makes the later write fail.
Result<std::vector<Case>> gather_cases(const Cluster& cluster) {
  const Ticker ticker("asking every host for its copies");
  CCR_TRY(cluster.pause(kRegistrationTime));
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  const Answers answers = CCR_TRY(ask_everyone(cluster, listing.readable));
  std::vector<Case> cases;
  cases.reserve(listing.readable.size());
  for (const Lookup& stored : listing.readable)
    CCR_TRY(check_name(cases.emplace_back(make_case(cluster, stored.record.spec, &stored, answers))));
  for (const auto& [id, copy] : unlisted_workloads(listing, answers.survey)) {
    if (CCR_TRY(cluster.directory->is_deleted(id))) continue;
    Case& found = cases.emplace_back(make_case(cluster, copy.record.spec, nullptr, answers));
    if (const auto* unreadable = listing.find_unreadable(found.spec.name)) found.unreadable = *unreadable;
  }
  for (const directory::UnreadableRecord& record : listing.unreadable) {
    const auto is_named = [&](const Case& found) { return found.spec.name == record.name; };
    if (std::ranges::none_of(cases, is_named))
      cases.push_back({.spec = {.name = record.name}, .unreadable = record});
  }
  return cases;
}

Result<Case> gather_case(const Cluster& cluster, const Lookup& stored) {
  Answers answers;
  ask_in_order(cluster, answers.survey, all_addresses_in(stored.record, CCR_TRY(cluster.directory->hosts())));
  CCR_TRY(cluster.pause(0s));  // an interrupted request says nothing about its host
  return make_case(cluster, stored.record.spec, &stored, answers);
}

void hasten_copies(const Cluster& cluster, const Evidence& evidence) {
  for (const CopyAnswer& copy : evidence.copies)
    std::ignore = cluster.host(copy.member.address).refresh(copy.record.spec.id);
}

bool is_last(const Lookup& sealed) {
  return sealed.state == Lookup::State::kFound &&
         (sealed.record.has_notaries() ? sealed.is_latest : !has_gone_back(sealed));
}

bool has_gone_back(const Lookup& stored) {
  return stored.state == Lookup::State::kMissing || stored.predates_restore() || stored.record.is_objection();
}

const Case* find_case(const std::vector<Case>& cases, protocol::WorkloadId workload) {
  const auto found = std::ranges::find(cases, workload, [](const Case& one) { return one.spec.id; });
  return found == cases.end() ? nullptr : &*found;
}

}  // namespace ccr::cli
