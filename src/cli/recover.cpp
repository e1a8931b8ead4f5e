// `ccr recover`: gathers the evidence, and carries out what recovery.h makes of it.
#include "cli/await.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/halt.h"
#include "cli/jobs.h"
#include "cli/recovery.h"
#include "cli/survey.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using protocol::Lookup;

constexpr Duration kRegistrationTime = 2s;  // for a host to notice that etcd has forgotten it
constexpr Duration kReportLimit = 3s;
constexpr size_t kAtOnce = 64;

struct Case {
  protocol::Spec spec;
  Evidence evidence;
  int64_t revision = 0;                                                 // of the stored record
  std::vector<std::pair<std::string, control::UnusableCopy>> unusable;  // with their hosts' addresses
  std::optional<directory::UnreadableRecord> unreadable;                // what etcd has under its name

  bool has_primary() const {
    return std::ranges::any_of(evidence.copies, [](const auto& copy) { return copy.primary.has_value(); });
  }
  std::string id_text() const { return fmt::format("{:016x}", spec.id); }
};

// Asks the registered hosts, and then any others that a record names.
Result<Reports> ask_everyone(const Cluster& cluster, const std::vector<Lookup>& stored) {
  const Ticker ticker("asking every host for its copies");
  CCR_TRY(cluster.pause(kRegistrationTime));
  std::set<std::string> unasked = addresses_of(CCR_TRY(cluster.directory->hosts()));
  for (const Lookup& lookup : stored) unasked.merge(addresses_in(lookup.record));
  Reports reports;
  while (!unasked.empty()) {
    reports.merge(ask_hosts(cluster, std::exchange(unasked, {}), kReportLimit));
    for (const auto& [address, report] : reports) {
      if (!report) continue;
      for (const control::CopyReport& copy : report->copies) unasked.merge(addresses_in(copy.record));
    }
    std::erase_if(unasked, [&](const std::string& address) { return reports.contains(address); });
  }
  CCR_TRY(cluster.pause(0s));  // an interrupted request says nothing about its host
  return reports;
}

// Records are read before copies, so a swap in between makes the later write fail.
Result<std::vector<Case>> gather(const Cluster& cluster) {
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  const std::vector<Lookup>& stored = listing.readable;
  std::map<protocol::WorkloadId, Case> by_id;
  for (const Lookup& lookup : stored)
    by_id[lookup.record.spec.id] = {lookup.record.spec, {lookup.record}, lookup.revision};
  for (const auto& [address, report] : CCR_TRY(ask_everyone(cluster, stored))) {
    if (!report) continue;
    for (const control::CopyReport& copy : report->copies) {
      by_id.try_emplace(copy.record.spec.id, copy.record.spec).first->second.evidence.copies.push_back(copy);
    }
    for (const control::UnusableCopy& copy : report->unusable) {
      if (copy.record) by_id.try_emplace(copy.record->spec.id, copy.record->spec);
      for (auto& [id, found] : by_id) {
        if (belongs_to(copy, found.evidence.stored.value_or(protocol::Record{found.spec})))
          found.unusable.emplace_back(address, copy);
      }
    }
  }
  std::vector<Case> cases;
  for (auto& [id, found] : by_id) {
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

// A host that missed a delete keeps its copy, and the tombstone may have been lost with etcd.
Result<Case> choose_among_namesakes(std::vector<Case> namesakes) {
  const auto claim = [](const Case& candidate) {
    return std::pair(candidate.evidence.stored.has_value(), candidate.has_primary());
  };
  std::ranges::sort(namesakes, std::greater(), claim);
  if (namesakes.size() == 1 || claim(namesakes[0]) != claim(namesakes[1])) return std::move(namesakes[0]);
  std::vector<std::string> choices;
  choices.reserve(namesakes.size());
  for (const Case& candidate : namesakes) {
    choices.push_back(fmt::format("{} (on {})", candidate.id_text(),
                                  candidate.evidence.copies.empty()
                                      ? candidate.unusable[0].second.host
                                      : candidate.evidence.copies[0].member.host));
  }
  return fail("several workloads had this name; recover one by its id: {}", fmt::join(choices, ", "));
}

// What is left of a bridge stands in for it, if it still goes further than its witness.
void add_salvaged(Evidence& evidence, protocol::CopyId damaged, const control::CopyReport& saved) {
  const auto stand_in = [&](protocol::Record& record) {
    if (!record.bridge || record.bridge->log.id != damaged) return;
    const auto is_as_far = [&](const control::CopyReport& copy) {
      return copy.member.id == record.bridge->witness.id && copy.index >= saved.index;
    };
    if (std::ranges::any_of(evidence.copies, is_as_far)) return;
    record.bridge->log = saved.member;
    record.replies_lost = true;
  };
  evidence.copies.push_back(saved);
  if (evidence.stored) stand_in(*evidence.stored);
  for (control::CopyReport& copy : evidence.copies) stand_in(copy.record);
}

Result<> write_record(const Cluster& cluster, const Case& found, const protocol::Record& record) {
  const Lookup after = CCR_TRY(found.unreadable        ? cluster.directory->replace(*found.unreadable, record)
                               : found.evidence.stored ? cluster.directory->swap(record, found.revision)
                                                       : cluster.directory->create(record));
  if (after.state != Lookup::State::kFound || after.record.version < record.version) {
    return fail("its record changed meanwhile; look at `ccr status`, and try again if need be");
  }
  return {};
}

class RecoverCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "recover", "Rebuild records from the copies, after etcd's loss or a halt",
                    "  ccr recover --all\n  ccr recover book --force --yes");
    add_name(*app, "WORKLOAD", name_, "Its name");
    app->add_flag("--all", all_, "Every workload that needs it");
    app->add_flag("--force", force_, "If nothing is safe, use the most advanced copy; replies may be lost");
    app->add_flag("--cancel-timer", cancel_timer_, "Restart one that its timer halted, with no timer set");
    app->add_flag("--dry-run", dry_run_, "Only say what would be done");
    app->add_flag("-y,--yes", yes_, "Do not ask before --force; needed without a terminal");
    return app;
  }

  Result<> check_usage(const Common& /*common*/) const override {
    if (all_ != name_.empty()) return fail("name one workload, or give --all");
    return {};
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    CCR_TRY(check_secret(cluster));
    if (force_ && !yes_ && !dry_run_) {
      CCR_TRY(confirm("--force",
                      "--force may lose replies that clients have received, and resets them. Go on?",
                      cluster.stop));
    }
    std::map<std::string, std::vector<Case>> by_name;
    for (Case& found : CCR_TRY(gather(cluster))) {
      if (all_ || found.spec.name == name_ || found.id_text() == name_)
        by_name[found.spec.name].push_back(std::move(found));
    }
    if (by_name.empty() && !all_) return fail("neither etcd nor any running host knows {}", name_);
    if (by_name.empty()) say("neither etcd nor any running host knows a workload");
    const std::vector<std::pair<std::string, std::vector<Case>>> jobs(by_name.begin(), by_name.end());
    return run_jobs(jobs.size(), kAtOnce, cluster.stop, [&](size_t index) -> Result<> {
      const auto& [name, namesakes] = jobs[index];
      const Result<> done = choose_among_namesakes(namesakes).and_then(
          [&](const Case& found) { return recover(cluster, found); });
      if (!done) return fail("cannot recover {}: {}", name, done.error().message);
      return {};
    });
  }

  // Only force may use part of a damaged copy, and only if nothing is safe.
  Result<Recovery> make_plan(const Cluster& cluster, Case& found) const {
    const auto plan = [&](bool force) -> Result<Recovery> {
      if (!found.evidence.stored && found.evidence.copies.empty())
        return fail("no running host has a whole copy");
      return plan_recovery(found.evidence, force);
    };
    Result<Recovery> first = plan(force_);
    if (first && first->kind != Recovery::Kind::kForced) return first;
    std::string faults;
    for (const auto& [address, copy] : found.unusable) {
      faults += fmt::format("; on {}, {}", copy.host, copy.describe());
      if (!force_ || copy.id == 0) continue;
      const Ticker ticker("checking what is left of the copy on " + copy.host);
      if (const Result<control::CopyReport> saved = cluster.host(address).salvage(copy.id, !dry_run_)) {
        faults += fmt::format(", and epoch {} is its last that checks out", saved->epoch);
        add_salvaged(found.evidence, copy.id, *saved);
      } else {
        faults += fmt::format(", and no epoch of it checks out ({})", saved.error().message);
      }
    }
    CCR_TRY(cluster.pause(0s));
    if (!force_ && !faults.empty()) faults += "; mend that, or --force takes the last epoch that checks out";
    Result<Recovery> second = plan(force_);
    if (!second) return fail("{}{}", second.error().message, faults);
    second->doubt = (first ? first->doubt : first.error().message) + faults;
    return second;
  }

  Result<> recover(const Cluster& cluster, Case found) const {
    const std::string& name = found.spec.name;
    if (found.unreadable && found.unreadable->is_newer) return fail("{}", found.unreadable->problem);
    Result<Recovery> planned = make_plan(cluster, found);
    if (!planned && found.unreadable)
      return fail("{}; and {}", found.unreadable->problem, planned.error().message);
    Recovery plan = CCR_TRY(planned);
    if (plan.kind == Recovery::Kind::kNotNeeded) {
      say("{} is running, and needs no recovery", name);
      return {};
    }
    const auto& stored = found.evidence.stored;
    const bool had_bad_timer =
        stored && (stored->is_halted_by_timer() || (stored->is_suspended() && stored->crash.in_timer));
    std::string outcome = describe(plan);
    if (had_bad_timer) {
      outcome +=
          cancel_timer_ ? "; its timer is cancelled" : "; its timer is still set, and may crash it again";
      // A bridge's handback takes a term of its own.
      if (cancel_timer_)
        plan.record.crash.timer_cancelled_in = plan.record.term + (plan.record.replicas.empty() ? 2 : 1);
    }
    if (dry_run_) {
      say("{} would be {}", name, outcome);
      return {};
    }
    CCR_TRY(write_record(cluster, found, plan.record));
    cluster.log_event(name, outcome);
    say("{} is {}", name, outcome);
    for (const control::CopyReport& copy : found.evidence.copies) {
      std::ignore = cluster.host(copy.member.address).refresh(found.spec.id);  // it only saves them seconds
    }
    Result<WorkloadStatus> status = await(cluster, found.spec, "running", &WorkloadStatus::is_releasing);
    if (had_bad_timer) CCR_TRY(watch_timer(cluster, plan.record));
    say("{} is running on {}", name, CCR_TRY(status).record.primary.host);
    return {};
  }

  static std::string describe(const Recovery& plan) {
    if (plan.kind == Recovery::Kind::kForced) {
      return fmt::format(
          "recovered by force from the copy on {}: replies may be lost, and all clients are reset ({})",
          plan.record.bridge ? plan.record.bridge->log.host : plan.record.replicas[0].host, plan.doubt);
    }
    std::vector<std::string> sources;
    sources.reserve(plan.record.replicas.size());
    for (const auto& replica : plan.record.replicas)
      sources.push_back(fmt::format("the {} on {}", name_of(replica.role), replica.host));
    if (sources.empty()) sources.push_back("the bridge on " + plan.record.bridge->log.host);
    return fmt::format("recovered from {}, with nothing lost", fmt::join(sources, " and "));
  }

  std::string name_;
  bool all_ = false;
  bool force_ = false;
  bool cancel_timer_ = false;
  bool dry_run_ = false;
  bool yes_ = false;
};

}  // namespace

std::unique_ptr<Command> recover_command() { return std::make_unique<RecoverCommand>(); }

}  // namespace ccr::cli
