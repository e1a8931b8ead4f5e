#include "cli/cases.h"

#include "cli/survey.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using protocol::Lookup;

constexpr Duration kRegistrationTime = 2s;  // for a host to notice that etcd has forgotten it
constexpr Duration kReportLimit = 3s;

struct Answers {
  Reports reports;
  std::map<std::string, std::string> unreached;
};

// Asks the registered hosts, and then any others that a record names.
Result<Answers> ask_everyone(const Cluster& cluster, const std::vector<Lookup>& stored) {
  std::set<std::string> unasked = addresses_of(CCR_TRY(cluster.directory->hosts()));
  for (const Lookup& lookup : stored) unasked.merge(addresses_in(lookup.record));
  Answers answers;
  while (!unasked.empty()) {
    Reports fresh = ask_hosts(cluster, std::exchange(unasked, {}), kReportLimit);
    answers.unreached.merge(CCR_TRY(outwait_silent_hosts(cluster, fresh)));
    for (const auto& [address, report] : fresh) {
      if (!report) continue;
      for (const control::CopyReport& copy : report->copies) unasked.merge(addresses_in(copy.record));
      for (const protocol::Record& record : report->last_records) {
        if (std::ranges::none_of(stored, [&](const Lookup& one) {
              return one.record.spec.id == record.spec.id && one.record.version >= record.version;
            }))
          unasked.merge(addresses_in(record));
      }
    }
    answers.reports.merge(fresh);
    std::erase_if(unasked, [&](const std::string& address) { return answers.reports.contains(address); });
  }
  return answers;
}

void add_answers(Case& found, const Answers& answers) {
  Evidence& evidence = found.evidence;
  for (const auto& [address, report] : answers.reports) {
    evidence.add(address, report, found.spec.id);
    if (!report) continue;
    for (const control::UnusableCopy& copy : report->unusable) {
      if (belongs_to(copy, evidence.stored.value_or(protocol::Record{found.spec})))
        found.unusable.emplace_back(address, copy);
    }
  }
  if (!evidence.stored && evidence.copies.empty()) return;
  for (const std::string& address : addresses_in(evidence.newest_record())) {
    if (answers.unreached.contains(address)) found.unreached = answers.unreached.at(address);
  }
  for (const protocol::Member& member : evidence.newest_record().members()) {
    if (member.role == protocol::Role::kWitness || !answers.unreached.contains(member.address)) continue;
    found.unreached = answers.unreached.at(member.address);
    found.unreached_may_serve = true;
  }
}

}  // namespace

std::string Case::describe() const {
  std::set<std::string> hosts;
  for (const control::CopyReport& copy : evidence.copies) hosts.insert(copy.member.host);
  for (const auto& [address, copy] : unusable) hosts.insert(copy.host);
  return fmt::format("{} ({} on port {}, {}{})", id_text(spec), spec.name, spec.port,
                     hosts.empty() ? "with no copy" : "with copies on ", fmt::join(hosts, ", "));
}

// Records are read before copies, so a swap in between makes the later write fail.
Result<std::vector<Case>> gather_cases(const Cluster& cluster) {
  const Ticker ticker("asking every host for its copies");
  CCR_TRY(cluster.pause(kRegistrationTime));
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  std::map<protocol::WorkloadId, Case> by_id;
  for (const Lookup& lookup : listing.readable) {
    const Evidence evidence{.stored = lookup.record, .predates_restore = lookup.predates_restore()};
    by_id[lookup.record.spec.id] = {lookup.record.spec, evidence, lookup.revision};
  }
  const Answers answers = CCR_TRY(ask_everyone(cluster, listing.readable));
  for (const auto& [address, report] : answers.reports) {
    if (!report) continue;
    for (const control::CopyReport& copy : report->copies)
      by_id.try_emplace(copy.record.spec.id, copy.record.spec);
    for (const control::UnusableCopy& copy : report->unusable) {
      if (copy.record) by_id.try_emplace(copy.record->spec.id, copy.record->spec);
    }
  }
  for (const protocol::Record& record : records_of_absent_copies(answers.reports))
    by_id.try_emplace(record.spec.id, record.spec);
  std::vector<Case> cases;
  for (auto& [id, found] : by_id) {
    add_answers(found, answers);
    if (const auto* unreadable = listing.find_unreadable(found.spec.name)) found.unreadable = *unreadable;
    const bool deleted = !found.evidence.stored && CCR_TRY(cluster.directory->is_deleted(id));
    if (!deleted) cases.push_back(std::move(found));
  }
  for (const directory::UnreadableRecord& record : listing.unreadable) {
    const auto is_named = [&](const Case& found) { return found.spec.name == record.name; };
    if (std::ranges::none_of(cases, is_named))
      cases.push_back({.spec = {.name = record.name}, .unreadable = record});
  }
  return cases;
}

bool has_gone_back(const Lookup& stored) {
  return stored.state == Lookup::State::kMissing || stored.predates_restore() || stored.record.is_objection();
}

const Case* find_case(const std::vector<Case>& cases, protocol::WorkloadId workload) {
  const auto found = std::ranges::find(cases, workload, [](const Case& one) { return one.spec.id; });
  return found == cases.end() ? nullptr : &*found;
}

}  // namespace ccr::cli
