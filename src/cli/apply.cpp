// `ccr apply`.
#include "base/json.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/fleet.h"
#include "cli/jobs.h"
#include "cli/keyed_hash.h"
#include "cli/lifecycle.h"
#include "cli/set.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "cli/upgrade.h"
#include "directory/founding.h"

namespace ccr::cli {
namespace {

constexpr size_t kParallelUpgrades = 4;
constexpr size_t kParallelChecks = 64;
constexpr Duration kFailoverLimit = 3s;
constexpr Duration kPollInterval = 100ms;

bool has_main(const Blueprint& blueprint) { return blueprint.spec.streams == protocol::StreamKind::kPaced; }

// A record in etcd may be all that is left of a create that was cut short, or of a delete that etcd forgot.
Result<> check_running(const Cluster& cluster, const protocol::Spec& spec) {
  for (const Time limit = Clock::now() + kFailoverLimit;; CCR_TRY(cluster.pause(kPollInterval))) {
    const Result<WorkloadStatus> status = status_of(cluster, spec);
    if (!status) return fail("{}; see `ccr status {}`", status.error().message, spec.name);
    if (!status->is(control::State::kDown)) return {};
    if (Clock::now() >= limit) return fail("{} exists, but is down: {}", spec.name, status->report.reason);
  }
}

// The file only says that its workloads should exist, and they may, on hosts that are all away.
Result<> check_founded(const Cluster& cluster) {
  if (CCR_TRY(is_founded(*cluster.directory))) return {};
  return fail(
      "etcd knows of no workload, past or present. If it has lost its data, start the old hosts and run `ccr "
      "recover --all`. If this cluster is new, add --new-cluster");
}

std::vector<protocol::Spec> new_claimants(const FleetPlan& plan, const std::vector<protocol::Spec>& running) {
  std::vector<protocol::Spec> specs(plan.missing.size());
  std::ranges::transform(plan.missing, specs.begin(), &Blueprint::spec);
  for (const Change& change : plan.changes) {
    const protocol::Spec& spec = *std::ranges::find(running, change.values.name, &protocol::Spec::name);
    if (change.applied_to(spec).claims() != spec.claims()) specs.push_back(change.applied_to(spec));
  }
  return specs;
}

// Whatever room the rest of the plan frees.
Result<> check_hosts(const Cluster& cluster, const std::vector<Blueprint>& missing) {
  using enum protocol::Role;
  std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  for (directory::HostInfo& host : hosts)
    host.memory_used = host.disk_used = host.uplink_used = host.primaries = host.standbys = host.witnesses =
        0;
  for (const Blueprint& blueprint : missing) {
    for (const protocol::Role role : {kPrimary, kStandby, kWitness})
      CCR_TRY(hosts_with_room(hosts, blueprint.spec, role, {}));
  }
  return {};
}

// Whether an upgrade from `before` to `next` brings what `other` has.
bool brings_the_same(const protocol::Spec& before, const Blueprint& next, const Blueprint& other) {
  if (next.spec.program_hash != other.spec.program_hash) return false;
  if (next.spec.program_hash != before.program_hash) return true;
  return next.spec.argv == other.spec.argv &&
         (next.spec.argv != before.argv || next.users_files_hash() == other.users_files_hash());
}

// Otherwise each repeat of a failed command would give a bad build to one more workload.
Result<> check_earlier_upgrades(const Cluster& cluster, const FleetPlan& plan,
                                const std::vector<Blueprint>& wanted,
                                const std::vector<protocol::Spec>& running,
                                const directory::Listing& listing) {
  std::set<std::string> left_out;
  for (const Blueprint& next : plan.outdated) left_out.insert(next.spec.name);
  for (const protocol::Lookup& stored : listing.readable) {
    const protocol::Record& record = stored.record;
    if (!record.handed_over.empty() && record.halted.empty() && !record.crash.suspended)
      left_out.insert(record.spec.name);
  }
  const auto running_as = [&](const Blueprint& one) {
    return std::ranges::find(running, one.spec.name, &protocol::Spec::name);
  };
  std::vector<protocol::Spec> done;
  for (const Blueprint& other : wanted) {
    if (left_out.contains(other.spec.name) || running_as(other) == running.end()) continue;
    if (std::ranges::any_of(plan.outdated, [&](const Blueprint& next) {
          return brings_the_same(*running_as(next), next, other);
        }))
      done.push_back(*running_as(other));
  }
  return run_jobs(done.size(), kParallelChecks, cluster.stop, [&](size_t index) {
    return check_running(cluster, done[index]).map_error([](const Error& error) {
      return Error{error.message + "; no other workload gets its program meanwhile"};
    });
  });
}

Json plan_json(const FleetPlan& plan) {
  Json json{{"create", Json::array()},   {"upgrade", Json::array()},    {"set", Json::object()},
            {"unlisted", Json::array()}, {"different", plan.conflicts}, {"unchanged", plan.unchanged}};
  for (const Blueprint& blueprint : plan.missing) json["create"].push_back(blueprint.spec.name);
  for (const Blueprint& blueprint : plan.outdated) json["upgrade"].push_back(blueprint.spec.name);
  for (const Change& change : plan.changes) json["set"][change.values.name] = change.settings;
  for (const protocol::Spec& spec : plan.unlisted) json["unlisted"].push_back(spec.name);
  return json;
}

class ApplyCommand : public Command {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "apply", "Create and change workloads, as a TOML file describes them",
                    "  ccr apply fleet.toml --dry-run\n\n"
                    "  # fleet.toml: the keys are the flags of `ccr create`, and program and args\n"
                    "  [defaults]\n  program = \"ccr-matcher\"\n  memory = \"16GiB\"\n"
                    "  [workloads.book1]\n  port = 9001\n  file = \"traders\"\n  args = [\"--credentials\", "
                    "\"traders\"]");
    required(add_path(*app, "FLEET", file_, "FILE", "The fleet's file"));
    app->add_flag("--dry-run", dry_run_, "Only say what would be done");
    app->add_flag("--json", json_, "With --dry-run: print JSON")->needs("--dry-run");
    app->add_flag("--prune", prune_, "Also delete the workloads that the file lacks");
    app->add_flag("--upgrade", upgrade_,
                  "Also upgrade the workloads whose program, arguments or files differ");
    app->add_flag("--reload-files", reload_files_, "With --upgrade: also all others that have a file")
        ->needs("--upgrade");
    app->add_flag("--restart", restart_, "With --upgrade: restart those with a main, one at a time")
        ->needs("--upgrade");
    app->add_flag("-y,--yes", yes_, "Do not ask before --prune deletes");
    add_number(*app, "--parallel", parallel_, 1, 256, "How many workloads start at once (16)");
    app->add_flag("--new-cluster", is_new_cluster_, "Needed once, if the cluster has never had a workload");
    declare_absent_hosts_flag(*app, absent_hosts_);
    return app;
  }

  Result<> run(const Common& common) override {
    std::vector<Blueprint> wanted = CCR_TRY(read_fleet(file_));
    const Cluster cluster = CCR_TRY(Cluster::open(common));
    std::vector<protocol::Spec> running;
    const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
    running.reserve(listing.readable.size());
    for (const protocol::Lookup& lookup : listing.readable) {
      const protocol::Spec& spec = lookup.record.spec;
      const bool is_wanted =
          std::ranges::any_of(wanted, [&](const Blueprint& one) { return one.spec.name == spec.name; });
      if (!is_wanted || !was_cut_short(cluster, lookup.record)) running.push_back(spec);
    }
    for (const directory::UnreadableRecord& record : listing.unreadable)
      note("warning: " + record.describe());
    const size_t skipped = std::erase_if(
        wanted, [&](const Blueprint& one) { return listing.find_unreadable(one.spec.name) != nullptr; });
    const FleetPlan plan =
        plan_fleet(wanted, running, CCR_TRY(read_notes(cluster, wanted, running)), upgrades());
    CCR_TRY(check_ports(plan, running));
    if (const auto server = std::ranges::find_if(plan.outdated, has_main);
        server != plan.outdated.end() && !restart_)
      return fail("{} has a main, so to upgrade it closes its connections, and needs --restart",
                  server->spec.name);
    if (dry_run_ && absent_hosts_ == AbsentHosts::kForget) absent_hosts_ = AbsentHosts::kIgnoreOnce;
    CCR_TRY(check_unclaimed(cluster, new_claimants(plan, running), absent_hosts_,
                            prune_ ? plan.unlisted : std::vector<protocol::Spec>()));
    if (!plan.missing.empty() && !is_new_cluster_) CCR_TRY(check_founded(cluster));
    show(plan, running);
    CCR_TRY(check_hosts(cluster, plan.missing));
    CCR_TRY(check_earlier_upgrades(cluster, plan, wanted, running, listing));
    CCR_TRY(run_jobs(plan.changes.size(), kParallelChecks, cluster.stop,
                     [&](size_t index) { return check_change(cluster, plan.changes[index]); }));
    if (!dry_run_) CCR_TRY(carry_out(cluster, plan, running));
    if (skipped > 0)
      return fail("{} of the file's workloads were skipped, since their records cannot be read", skipped);
    std::erase_if(running,
                  [&](const protocol::Spec& spec) { return std::ranges::count(plan.unlisted, spec) > 0; });
    if (plan.conflicts.empty()) {
      return run_jobs(dry_run_ ? 0 : running.size(), kParallelChecks, cluster.stop,
                      [&](size_t index) { return check_running(cluster, running[index]); });
    }
    return fail("--upgrade changes a program, its arguments and its files");
  }

 private:
  Upgrades upgrades() const {
    if (reload_files_) return Upgrades::kAlsoAllWithFiles;
    return upgrade_ ? Upgrades::kThoseThatDiffer : Upgrades::kNone;
  }

  // One that matches its workload's files comes with their plain hash. In etcd it gets the newest secret's
  // key.
  Result<std::vector<directory::FilesNote>> read_notes(const Cluster& cluster,
                                                       const std::vector<Blueprint>& wanted,
                                                       const std::vector<protocol::Spec>& running) const {
    std::vector<directory::FilesNote> notes = CCR_TRY(read_files_notes(*cluster.directory));
    for (const Blueprint& blueprint : wanted) {
      const auto spec = std::ranges::find(running, blueprint.spec.name, &protocol::Spec::name);
      if (spec == running.end()) continue;
      const auto noted = std::ranges::find(notes, spec->id, &directory::FilesNote::workload);
      const std::string hash = blueprint.users_files_hash();
      if (noted == notes.end() || !is_noted_as(cluster.security, spec->id, hash, noted->hash)) continue;
      if (const std::string keyed = keyed_hash(cluster.security, spec->id, hash);
          keyed != noted->hash && !dry_run_) {
        CCR_TRY(check_secret(cluster));
        CCR_TRY(replace_hash(*cluster.directory, *noted, keyed));
      }
      noted->hash = hash;
    }
    return notes;
  }

  Result<> check_ports(const FleetPlan& plan, const std::vector<protocol::Spec>& running) const {
    for (const Blueprint& blueprint : plan.missing) {
      for (const protocol::Spec& owner : running) {
        const std::optional<std::string> claim = blueprint.spec.claim_shared_with(owner);
        if (!claim || (prune_ && std::ranges::count(plan.unlisted, owner) > 0)) continue;
        return fail("{} wants {}, which belongs to the workload {}", blueprint.spec.name, *claim, owner.name);
      }
    }
    return {};
  }

  void show(const FleetPlan& plan, const std::vector<protocol::Spec>& running) const {
    if (json_) return say("{}", json_text(plan_json(plan), 2));
    for (const Blueprint& blueprint : plan.missing) {
      const protocol::Spec& spec = blueprint.spec;
      say("create {}: {}, {}, {}", spec.name, format_size(spec.heap_bytes), spec.claims().front(),
          fmt::join(spec.argv, " "));
    }
    for (const Blueprint& blueprint : plan.outdated)
      say("{} {}: {}", has_main(blueprint) ? "restart" : "upgrade", blueprint.spec.name,
          fmt::join(blueprint.spec.argv, " "));
    for (const Change& change : plan.changes) {
      const protocol::Spec& spec = *std::ranges::find(running, change.values.name, &protocol::Spec::name);
      say("set {}: {}", spec.name, describe_differences(spec, change.applied_to(spec)));
    }
    for (const protocol::Spec& spec : plan.unlisted) {
      say("{} {}: not in the file{}", prune_ ? "delete" : "keep", spec.name,
          prune_ ? "" : " (--prune deletes it)");
    }
    for (const std::string& conflict : plan.conflicts) say("{}", conflict);
    say("{} to create, {}{}{} to delete, {} different, {} unchanged", plan.missing.size(),
        upgrade_ ? fmt::format("{} to upgrade, ", plan.outdated.size()) : "",
        plan.changes.empty() ? "" : fmt::format("{} to change, ", plan.changes.size()),
        prune_ ? plan.unlisted.size() : 0, plan.conflicts.size(), plan.unchanged);
  }

  Result<> carry_out(const Cluster& cluster, const FleetPlan& plan,
                     const std::vector<protocol::Spec>& running) const {
    CCR_TRY(check_secret(cluster));
    if (is_new_cluster_) CCR_TRY(found_cluster(*cluster.directory));
    if (prune_ && !plan.unlisted.empty()) CCR_TRY(prune(cluster, plan.unlisted));
    CCR_TRY(upgrade(cluster, plan.outdated, running));
    CCR_TRY(run_jobs(plan.changes.size(), std::min(parallel_, kParallelUpgrades), cluster.stop,
                     [&](size_t index) { return change_workload(cluster, plan.changes[index]); }));
    PrimaryChooser chooser(cluster);
    return run_jobs(plan.missing.size(), parallel_, cluster.stop, [&](size_t index) -> Result<> {
      const Result<> created = create_workload(cluster, plan.missing[index], chooser);
      if (!created)
        return fail("{} was not created: {}", plan.missing[index].spec.name, created.error().message);
      warn_if_it_cannot_save(plan.missing[index]);
      return {};
    });
  }

  // The first goes alone, so that a bad program pauses only one, and so does each restart. None begins after
  // a failure.
  Result<> upgrade(const Cluster& cluster, std::span<const Blueprint> outdated,
                   const std::vector<protocol::Spec>& running) const {
    const auto upgrade_one = [&](size_t index) {
      const Blueprint& wanted = outdated[index];
      return upgrade_workload(cluster, *std::ranges::find(running, wanted.spec.name, &protocol::Spec::name),
                              wanted, {.restarts = has_main(wanted)});
    };
    for (size_t count = 1; !outdated.empty();
         count = std::min({parallel_, kParallelUpgrades, outdated.size()})) {
      if (std::ranges::any_of(outdated.first(count), has_main)) count = 1;
      CCR_TRY(run_jobs(count, count, cluster.stop, upgrade_one));
      outdated = outdated.subspan(count);
    }
    return {};
  }

  Result<> prune(const Cluster& cluster, const std::vector<protocol::Spec>& specs) const {
    if (!yes_)
      CCR_TRY(
          confirm("--prune", "Destroy the workloads marked `delete`, and all of their state?", cluster.stop));
    return run_jobs(specs.size(), parallel_, cluster.stop,
                    [&](size_t index) { return delete_workload(cluster, {.spec = specs[index]}); });
  }

  Path file_;
  AbsentHosts absent_hosts_ = AbsentHosts::kRefuse;
  bool dry_run_ = false;
  bool is_new_cluster_ = false;
  bool json_ = false;
  bool prune_ = false;
  bool upgrade_ = false;
  bool reload_files_ = false;
  bool restart_ = false;
  bool yes_ = false;
  size_t parallel_ = 16;
};

}  // namespace

std::unique_ptr<Command> apply_command() { return std::make_unique<ApplyCommand>(); }

}  // namespace ccr::cli
