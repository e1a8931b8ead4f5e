// `ccr rebalance`.
#include "base/json.h"
#include "cli/balance.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/jobs.h"
#include "cli/mover.h"
#include "cli/survey.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

constexpr size_t kParallelChecks = 64;
constexpr Duration kLagLimit = 1s;  // a replica that has only stepped aside is back by then
constexpr Duration kPollInterval = 100ms;

struct Relocation {
  protocol::Spec spec;
  Placement from;
  Placement to;

  std::string describe() const {
    std::vector<std::string> parts;
    for (const protocol::Role role : kRoles) {
      if (from[role] != to[role])
        parts.push_back(fmt::format("{} {} -> {}", name_of(role), from[role], to[role]));
    }
    return fmt::to_string(fmt::join(parts, ", "));
  }
};

Result<Placement> find_movable(const Cluster& cluster, const protocol::Spec& spec) {
  for (const Time limit = Clock::now() + kLagLimit;; CCR_TRY(cluster.pause(kPollInterval))) {
    const WorkloadStatus status = CCR_TRY(status_of(cluster, spec));
    if (!status.report.upgrade.empty()) return fail("it is being upgraded");
    if (status.is_protected_but_for_epochs()) return Placement::of(status.record);
    if (Clock::now() >= limit)
      return fail("it is {}: {}", name_of(status.report.state), status.report.reason);
  }
}

class RebalanceCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "rebalance", "Even out the hosts, after failures or with new machines",
                    "  ccr rebalance --dry-run\n  ccr rebalance --rack a");
    app->add_option("--rack", rack_, "Move only this rack's workloads");
    app->add_flag("--dry-run", dry_run_, "Only say what would move");
    app->add_flag("--json", json_, "With --dry-run: print JSON")->needs("--dry-run");
    add_number(*app, "--parallel", parallel_, 1, 256, "How many workloads move at once (2)");
    return app;
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    const std::vector<Relocation> moves = CCR_TRY(plan(cluster));
    show(moves);
    if (dry_run_) return {};
    std::atomic<bool> has_failed = false;  // which may have left a workload unprotected
    CCR_TRY(run_jobs(moves.size(), parallel_, cluster.stop, [&](size_t index) -> Result<> {
      const Relocation& move = moves[index];
      if (has_failed) return fail("{} was left alone, since another move failed", move.spec.name);
      cluster.log_event(move.spec.name, "rebalancing: " + move.describe());
      return move_copies(cluster, move.spec, move.to).or_else([&](const Error&) { has_failed = true; });
    }));
    if (!skipped_.empty()) return fail("{} could not move; run this again later", fmt::join(skipped_, ", "));
    return {};
  }

  Result<std::vector<Relocation>> plan(const Cluster& cluster) {
    const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
    if (!rack_.empty() && std::ranges::count(hosts, rack_, &directory::HostInfo::rack) == 0)
      return fail("no host is running in the rack {}", rack_);
    CCR_TRY(check_secret(cluster, addresses_of(hosts)));
    const std::vector<Placed> workloads = CCR_TRY(survey(cluster));
    const std::vector<Placement> wanted = balance(workloads, answering(cluster, hosts));
    CCR_TRY(cluster.pause(0s));
    std::vector<Relocation> moves;
    for (size_t index = 0; index < workloads.size(); ++index) {
      const Placed& now = workloads[index];
      if (now.hosts != wanted[index]) moves.push_back({now.spec, now.hosts, wanted[index]});
    }
    return moves;
  }

  // A host that has just died is still listed, and looks invitingly empty.
  static std::vector<directory::HostInfo> answering(const Cluster& cluster,
                                                    const std::vector<directory::HostInfo>& listed) {
    const Reports reports = ask_hosts(cluster, addresses_of(listed), 2s);
    std::vector<directory::HostInfo> hosts;
    for (const directory::HostInfo& host : listed) {
      if (const auto& report = reports.at(host.address)) hosts.push_back(with_report(host, *report));
    }
    return hosts;
  }

  Result<std::vector<Placed>> survey(const Cluster& cluster) {
    const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
    std::vector<Placed> workloads(listing.readable.size());
    std::mutex mutex;
    in_parallel(workloads.size(), kParallelChecks, [&](size_t index) {
      const protocol::Record& record = listing.readable[index].record;
      workloads[index] = {record.spec, Placement::of(record), false};
      if (!rack_.empty() && record.spec.rack != rack_) return;
      if (const Result<Placement> found = find_movable(cluster, record.spec)) {
        workloads[index] = {record.spec, *found};
      } else {
        note(fmt::format("warning: {} stays where it is, since {}", record.spec.name, found.error().message));
        const std::lock_guard lock(mutex);
        skipped_.insert(record.spec.name);
      }
    });
    return workloads;
  }

  void show(const std::vector<Relocation>& moves) const {
    if (!json_) {
      for (const Relocation& move : moves) say("move {}: {}", move.spec.name, move.describe());
      return say("{} to move", moves.size());
    }
    Json list = Json::array();
    for (const auto& [spec, from, to] : moves) {
      for (const protocol::Role role : kRoles) {
        if (from[role] != to[role])
          list.push_back({{"workload", spec.name}, {"role", role}, {"from", from[role]}, {"to", to[role]}});
      }
    }
    say("{}", json_text({{"moves", list}, {"skipped", skipped_}}, 2));
  }

  std::string rack_;
  bool dry_run_ = false;
  bool json_ = false;
  size_t parallel_ = 2;
  std::set<std::string> skipped_;
};

}  // namespace

std::unique_ptr<Command> rebalance_command() { return std::make_unique<RebalanceCommand>(); }

}  // namespace ccr::cli
