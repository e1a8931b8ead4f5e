// `ccr drain`. A replica is replaced before it is given up, and a primary moves only while both are in sync.
#include "cli/await.h"
#include "cli/command.h"
#include "cli/drain_gateway.h"
#include "cli/flags.h"
#include "cli/halt.h"
#include "cli/jobs.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "control/ranking.h"

namespace ccr::cli {
namespace {

using protocol::Record;
using protocol::Role;

constexpr Duration kRetryInterval = 2s;
constexpr int kMaxRequests = 15;

std::optional<Role> role_on(const Record& record, const std::string& host) {
  if (record.primary.host == host) return Role::kPrimary;
  const auto replica = std::ranges::find(record.replicas, host, &protocol::Member::host);
  return replica == record.replicas.end() ? std::nullopt : std::optional(replica->role);
}

Result<std::vector<Record>> records_on(const Cluster& cluster, const std::string& host) {
  std::vector<Record> records;
  directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  for (protocol::Lookup& lookup : listing.readable) {
    if (role_on(lookup.record, host)) records.push_back(std::move(lookup.record));
  }
  return records;
}

// Only the host can say whether it has a part in a workload whose record cannot be read.
Result<> check_unreadable(const Cluster& cluster, const std::string& name) {
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  if (listing.unreadable.empty()) return {};
  for (const directory::HostInfo& host : CCR_TRY(cluster.directory->hosts())) {
    if (host.name != name) continue;
    const control::HostReport report = CCR_TRY(cluster.host(host.address).report());
    for (const control::CopyReport& copy : report.copies) {
      if (const auto* record = listing.find_unreadable(copy.record.spec.name))
        return fail("the {} of {} cannot move: {}", name_of(copy.member.role), record->name,
                    record->describe());
    }
  }
  for (const directory::UnreadableRecord& record : listing.unreadable) note("warning: " + record.describe());
  return {};
}

Result<> check_room(const std::vector<directory::HostInfo>& hosts, const Record& record, Role leaving) {
  // A primary leaves for its standby, which must then be replaced.
  const control::Need need{record.spec, leaving == Role::kPrimary ? Role::kStandby : leaving,
                           hosts_in(record)};
  const control::Ranking ranking = control::rank_hosts(hosts, need, 0);
  if (!ranking.hosts.empty()) return {};
  return fail("no other host has room for a {} of {} ({})", name_of(need.role), record.spec.name,
              ranking.obstacles);
}

// Asks again whenever the workload is in sync and idle with the copy still there, since a failure or a
// move of the host's own may have come between.
class Evacuation {
 public:
  Evacuation(const Cluster& cluster, const std::string& host) : cluster_(cluster), host_(host) {}

  Result<bool> step(const WorkloadStatus& status) {
    if (!status.is(control::State::kProtected) && !status.report.in_sync) return false;
    const Record& record = status.record;
    const std::optional<Role> role = role_on(record, host_);
    if (!role) return true;
    if (status.report.resync || Clock::now() < next_request_) return false;
    if (++requests_ > kMaxRequests)
      return fail("the {} of {} has not moved: {}", name_of(*role), record.spec.name, refusal_);
    const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster_.directory->hosts());
    CCR_TRY(check_room(hosts, record, *role));
    const control::Client primary = cluster_.host(record.primary.address);
    const Result<> asked = role == Role::kPrimary ? primary.switchover(record.spec.id)
                                                  : primary.replace(record.spec.id, *role, "");
    refusal_ = asked ? "each attempt failed; see `ccr events`" : asked.error().message;
    next_request_ = Clock::now() + kRetryInterval;
    return false;
  }

 private:
  const Cluster& cluster_;
  const std::string& host_;
  Time next_request_{};
  int requests_ = 0;
  std::string refusal_;
};

class DrainCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "drain", "Empty a host or a gateway, so that it can be stopped",
                                "  ccr drain a1\n  ccr drain a1 --undo");
    required(add_name(*app, "NAME", host_, "A host's, or else a gateway's"));
    app->add_flag("--gateway", gateway_, "The gateway, if a host has the same name");
    app->add_flag("--undo", undo_, "Let it take copies or connections again");
    add_number(*app, "--parallel", parallel_, 1, 256, "How many workloads move at once (4)");
    return app;
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    if (gateway_) return drain_gateway(cluster, host_, undo_);
    const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
    const std::vector<Record> records = CCR_TRY(records_on(cluster, host_));
    const bool was_draining = CCR_TRY(cluster.directory->is_draining(host_));
    if (!was_draining && records.empty() &&
        std::ranges::count(hosts, host_, &directory::HostInfo::name) == 0) {
      if (CCR_TRY(is_gateway(cluster, host_))) return drain_gateway(cluster, host_, undo_);
      return fail("no host named {} is running, and no gateway", host_);
    }
    CCR_TRY(check_secret(cluster, addresses_of(hosts)));
    if (!undo_) {
      for (const Record& record : records) CCR_TRY(check_room(hosts, record, *role_on(record, host_)));
    }
    CCR_TRY(cluster.directory->set_draining(host_, !undo_));
    if (was_draining == undo_)
      cluster.log_event("", host_ + (undo_ ? " takes copies again" : " is being drained"));
    if (undo_) {
      say("{} takes copies again", host_);
      return {};
    }
    if (const Result<> emptied = empty(cluster); !emptied) {
      return fail("{}; {} stays marked as draining until `ccr drain {} --undo`", emptied.error().message,
                  host_, host_);
    }
    say("{0} is drained, and can be stopped; `ccr drain {0} --undo` lets it take copies again", host_);
    return {};
  }

  Result<> empty(const Cluster& cluster) const {
    while (true) {
      const std::vector<Record> records = CCR_TRY(records_on(cluster, host_));
      const bool expects_more = is_being_filled(cluster);
      if (records.empty() && !expects_more) {
        CCR_TRY(check_unreadable(cluster, host_));
        return cluster.pause(0s);
      }
      CCR_TRY(run_jobs(records.size(), parallel_, cluster.stop,
                       [&](size_t index) { return evacuate(cluster, records[index]); }));
      CCR_TRY(cluster.pause(250ms));
    }
  }

  // A copy that was admitted before the mark may be recorded after it.
  bool is_being_filled(const Cluster& cluster) const {
    for (const directory::HostInfo& host :
         cluster.directory->hosts().value_or(std::vector<directory::HostInfo>())) {
      if (host.name != host_) continue;
      const Result<control::HostReport> report = cluster.host(host.address).report();
      if (!report || report->host.resyncs == 0) return false;
      show_progress(host_ + ": waiting for the copies that it is being sent");
      return true;
    }
    return false;
  }

  Result<> evacuate(const Cluster& cluster, const Record& record) const {
    if (record.is_halted_by_guest()) CCR_TRY(suspend(cluster, record.spec));
    Evacuation evacuation(cluster, host_);
    const WorkloadStatus status =
        CCR_TRY(await(cluster, record.spec, "protected away from " + host_,
                      [&](const WorkloadStatus& now) { return evacuation.step(now); }));
    const control::PrimaryReport& report = status.report;
    say("{} is {}: primary {}, standby {}, witness {}{}", record.spec.name, name_of(report.state),
        status.record.primary.host, report.standby, report.witness,
        report.reason.empty() ? "" : " (" + report.reason + ")");
    return {};
  }

  std::string host_;
  bool gateway_ = false;
  bool undo_ = false;
  size_t parallel_ = 4;
};

}  // namespace

std::unique_ptr<Command> drain_command() { return std::make_unique<DrainCommand>(); }

}  // namespace ccr::cli
