// `ccr apply`.
#include "base/units.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/fleet.h"
#include "cli/jobs.h"
#include "cli/lifecycle.h"
#include "cli/survey.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

class ApplyCommand : public Command {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "apply", "Create the workloads of a TOML file that do not exist yet",
                    "  ccr apply fleet.toml --dry-run\n\n"
                    "  # fleet.toml: the keys are the flags of `ccr create`, and program and args\n"
                    "  [defaults]\n  program = \"ccr-matcher\"\n  memory = \"16GiB\"\n"
                    "  [workloads.book1]\n  port = 9001\n  args = [\"--symbols\", \"500\"]");
    required(add_path(*app, "FLEET", file_, "FILE", "The fleet's file"));
    app->add_flag("--dry-run", dry_run_, "Only say what would be done");
    app->add_flag("--prune", prune_, "Also delete the workloads that the file lacks");
    app->add_flag("-y,--yes", yes_, "Do not ask before --prune deletes");
    add_number(*app, "--parallel", parallel_, 1, 256, "How many workloads start at once (16)");
    return app;
  }

  Result<> run(const Common& common) override {
    const std::vector<Blueprint> wanted = CCR_TRY(read_fleet(file_));
    const Cluster cluster = CCR_TRY(Cluster::open(common));
    std::vector<protocol::Spec> running;
    for (const protocol::Lookup& lookup : CCR_TRY(cluster.directory->list()))
      running.push_back(lookup.record.spec);
    const FleetPlan plan = plan_fleet(wanted, running);
    CCR_TRY(check_ports(plan, running));
    show(plan);
    if (!dry_run_) CCR_TRY(carry_out(cluster, plan));
    if (plan.conflicts.empty()) return {};
    return fail(
        "settings last for a workload's life: correct the file, or delete what differs and apply again");
  }

 private:
  Result<> check_ports(const FleetPlan& plan, const std::vector<protocol::Spec>& running) const {
    for (const Blueprint& blueprint : plan.missing) {
      const auto owner = std::ranges::find(running, blueprint.spec.port, &protocol::Spec::port);
      if (owner == running.end() || (prune_ && std::ranges::count(plan.unlisted, *owner) > 0)) continue;
      return fail("{} wants port {}, which belongs to the workload {}", blueprint.spec.name, owner->port,
                  owner->name);
    }
    return {};
  }

  void show(const FleetPlan& plan) const {
    for (const auto& [spec, program] : plan.missing) {
      say("create {}: {}, port {}, {}", spec.name, format_size(spec.heap_bytes), spec.port,
          fmt::join(spec.argv, " "));
    }
    for (const protocol::Spec& spec : plan.unlisted) {
      say("{} {}: not in the file{}", prune_ ? "delete" : "keep", spec.name,
          prune_ ? "" : " (--prune deletes it)");
    }
    for (const std::string& conflict : plan.conflicts) say("{}", conflict);
    say("{} to create, {} to delete, {} different, {} unchanged", plan.missing.size(),
        prune_ ? plan.unlisted.size() : 0, plan.conflicts.size(), plan.unchanged);
  }

  Result<> carry_out(const Cluster& cluster, const FleetPlan& plan) const {
    CCR_TRY(check_secret(cluster));
    if (prune_ && !plan.unlisted.empty()) CCR_TRY(prune(cluster, plan.unlisted));
    PrimaryChooser chooser(cluster);
    return run_jobs(plan.missing.size(), parallel_, cluster.stop, [&](size_t index) -> Result<> {
      const Result<> created = create_workload(cluster, plan.missing[index], chooser);
      if (!created)
        return fail("{} was not created: {}", plan.missing[index].spec.name, created.error().message);
      return {};
    });
  }

  Result<> prune(const Cluster& cluster, const std::vector<protocol::Spec>& specs) const {
    if (!yes_ && !is_interactive())
      return fail("without a terminal, --prune needs --yes; nothing was changed");
    if (!yes_)
      CCR_TRY(confirm("Destroy the workloads marked `delete`, and all of their state?", cluster.stop));
    return run_jobs(specs.size(), parallel_, cluster.stop,
                    [&](size_t index) { return delete_workload(cluster, specs[index]); });
  }

  Path file_;
  bool dry_run_ = false;
  bool prune_ = false;
  bool yes_ = false;
  size_t parallel_ = 16;
};

}  // namespace

std::unique_ptr<Command> apply_command() { return std::make_unique<ApplyCommand>(); }

}  // namespace ccr::cli
