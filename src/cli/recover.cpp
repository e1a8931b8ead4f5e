// `ccr recover`: gathers the evidence, and carries out what recovery.h makes of it.
#include "cli/await.h"
#include "cli/command.h"
#include "cli/flags.h"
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
  int64_t revision = 0;  // of the stored record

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
  const std::vector<Lookup> stored = CCR_TRY(cluster.directory->list());
  std::map<protocol::WorkloadId, Case> by_id;
  for (const Lookup& lookup : stored)
    by_id[lookup.record.spec.id] = {lookup.record.spec, {lookup.record}, lookup.revision};
  for (const auto& [address, report] : CCR_TRY(ask_everyone(cluster, stored))) {
    if (!report) continue;
    for (const control::CopyReport& copy : report->copies) {
      by_id.try_emplace(copy.record.spec.id, copy.record.spec).first->second.evidence.copies.push_back(copy);
    }
  }
  std::vector<Case> cases;
  for (auto& [id, found] : by_id) {
    const bool deleted =
        !found.evidence.stored &&
        CCR_TRY(cluster.directory->lookup(found.spec.name, id)).state == Lookup::State::kDeleted;
    if (!deleted) cases.push_back(std::move(found));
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
    choices.push_back(
        fmt::format("{} (on {})", candidate.id_text(), candidate.evidence.copies[0].member.host));
  }
  return fail("several workloads had this name; recover one by its id: {}", fmt::join(choices, ", "));
}

Result<> write_record(const Cluster& cluster, const Case& found, const protocol::Record& record) {
  const Lookup after = CCR_TRY(found.evidence.stored ? cluster.directory->swap(record, found.revision)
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
    app->add_flag("--dry-run", dry_run_, "Only say what would be done");
    app->add_flag("-y,--yes", yes_, "Do not ask before --force, even on a terminal");
    return app;
  }

  Result<> check_usage(const Common& /*common*/) const override {
    if (all_ != name_.empty()) return fail("name one workload, or give --all");
    return {};
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    CCR_TRY(check_secret(cluster));
    if (force_ && !yes_ && !dry_run_ && is_interactive()) {
      CCR_TRY(confirm("--force may lose replies that clients have received, and resets them. Go on?",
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

  Result<> recover(const Cluster& cluster, const Case& found) const {
    const std::string& name = found.spec.name;
    const Recovery plan = CCR_TRY(plan_recovery(found.evidence, force_));
    if (plan.kind == Recovery::Kind::kNotNeeded) {
      say("{} is running, and needs no recovery", name);
      return {};
    }
    const std::string outcome = describe(plan);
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
    const WorkloadStatus status =
        CCR_TRY(await(cluster, found.spec, "running", &WorkloadStatus::is_releasing));
    say("{} is running on {}", name, status.record.primary.host);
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
  bool dry_run_ = false;
  bool yes_ = false;
};

}  // namespace

std::unique_ptr<Command> recover_command() { return std::make_unique<RecoverCommand>(); }

}  // namespace ccr::cli
