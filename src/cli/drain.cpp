// `ccr drain`. A replica is replaced before it is given up, and a primary moves only while all are in sync.
#include "cli/await.h"
#include "cli/command.h"
#include "cli/drain_gateway.h"
#include "cli/flags.h"
#include "cli/halt.h"
#include "cli/jobs.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "cli/vacancy.h"

namespace ccr::cli {
namespace {

using protocol::Record;
using protocol::Role;

constexpr Duration kRetryInterval = 2s;
constexpr Duration kPassInterval = 500ms;
constexpr Duration kIdleLimit = 30s;
constexpr int kMaxRequests = 15;

Result<std::vector<Record>> records_on(const Cluster& cluster, const std::string& host) {
  std::vector<Record> records;
  directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  for (protocol::Lookup& lookup : listing.readable) {
    if (!copies_on(lookup.record, host).empty()) records.push_back(std::move(lookup.record));
  }
  return records;
}

Result<> let_halted_workloads_change_notaries(const Cluster& cluster, const std::string& host) {
  const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  for (const protocol::Lookup& stored : listing.readable) {
    if (stored.record.is_halted_by_guest() && can_give_up_seat(stored.record, hosts, host))
      CCR_TRY(suspend(cluster, stored.record.spec));
  }
  return {};
}

// Any move would replace the state of one side with the other's.
Result<> check_undisputed(const Record& record) {
  if (!record.dispute.open) return {};
  return fail("`ccr verify` found that the copies of {} differ, so choose which to keep first",
              record.spec.name);
}

// Asks again whenever the workload is in sync and idle with the copy still there, since a failure or a
// move of the host's own may have come between.
class Evacuation {
 public:
  Evacuation(const Cluster& cluster, const std::string& host, Protection protection)
      : cluster_(cluster), host_(host), protection_(protection) {}

  Result<bool> step(const WorkloadStatus& status) {
    const Record& record = status.record;
    const bool is_in_sync = status.is(control::State::kProtected) || status.report.in_sync ||
                            (protection_ == Protection::kMayLackStandby && lacks_only_standby(status));
    std::vector<protocol::Member> movable = copies_on(record, host_);
    // A laggard protects nothing, and may be why the workload is not in sync.
    std::erase_if(movable, [&](const protocol::Member& copy) {
      return !is_in_sync && !(status.is_releasing() && record.has_laggard(copy.id));
    });
    if (movable.empty()) return is_in_sync;
    const protocol::Member& copy = movable.front();
    CCR_TRY(check_undisputed(record));
    if (status.report.resync || Clock::now() < next_request_) return false;
    if (++requests_ > kMaxRequests)
      return fail("the {} of {} has not moved: {}", name_of(copy.role), record.spec.name, refusal_);
    const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster_.directory->hosts());
    CCR_TRY(check_room(hosts, {record}, host_, protection_));
    const control::Client primary = cluster_.host(record.primary.address);
    const bool has_no_place = copy.role == Role::kStandby && !check_room(hosts, {record}, host_);
    const Result<> asked = copy.role == Role::kPrimary ? primary.switchover(record.spec.id)
                           : has_no_place
                               ? primary.evict(record.spec.id, copy.id, "its host is being drained")
                               : primary.replace(record.spec.id, copy.role, "", copy.id);
    refusal_ = asked ? "each attempt failed; see `ccr events`" : asked.error().message;
    next_request_ = Clock::now() + kRetryInterval;
    return false;
  }

 private:
  const Cluster& cluster_;
  const std::string& host_;
  const Protection protection_;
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
    app->add_flag_callback(
        "--unprotected", [this] { protection_ = Protection::kMayLackStandby; },
        "Where no host has room for a standby, go on without one");
    add_number(*app, "--parallel", parallel_, 1, 256, "How many workloads move at once (4)");
    return app;
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
    CCR_TRY(check_secret(cluster, addresses_of(hosts)));
    if (gateway_) return drain_gateway(cluster, host_, undo_);
    const std::vector<Record> records = CCR_TRY(records_on(cluster, host_));
    const bool was_draining = CCR_TRY(cluster.directory->is_draining(host_));
    if (!was_draining && records.empty() &&
        std::ranges::count(hosts, host_, &directory::HostInfo::name) == 0) {
      if (CCR_TRY(is_gateway(cluster, host_))) return drain_gateway(cluster, host_, undo_);
      return fail("no host named {} is running, and no gateway", host_);
    }
    if (!undo_) {
      for (const Record& record : records) CCR_TRY(check_undisputed(record));
      CCR_TRY(check_room(hosts, records, host_, protection_));
    }
    CCR_TRY(cluster.directory->set_draining(host_, !undo_));
    for (const directory::HostInfo& host : hosts) {
      if (host.name == host_)
        std::ignore = cluster.host(host.address).refresh(control::kDrainingMark);  // or it looks within 10 s
    }
    if (was_draining == undo_)
      cluster.log_event("", host_ + (undo_ ? " takes copies again" : " is being drained"));
    if (undo_) {
      say("{} takes copies again", host_);
      return {};
    }
    const Result<> emptied = empty(cluster);
    if (cluster.directory->is_draining(host_) == false)
      return fail("another command has undone the drain, so {} takes copies again", host_);
    if (!emptied) {
      return fail("{}; {} stays marked as draining until `ccr drain {} --undo`", emptied.error().message,
                  host_, host_);
    }
    say("{0} is drained, and can be stopped; `ccr drain {0} --undo` lets it take copies again", host_);
    return {};
  }

  Result<> empty(const Cluster& cluster) const {
    CCR_TRY(let_halted_workloads_change_notaries(cluster, host_));
    std::string awaited;
    Time since = Clock::now();
    for (bool was_clear = false;; CCR_TRY(cluster.pause(kPassInterval))) {
      if (!CCR_TRY(cluster.directory->is_draining(host_))) return fail("its drain was undone meanwhile");
      const std::vector<Record> records = CCR_TRY(records_on(cluster, host_));
      CCR_TRY(run_jobs(records.size(), parallel_, cluster.stop, [&](size_t index) {
        const Result<> moved = evacuate(cluster, records[index]);
        return moved || cluster.directory->is_deleted(records[index].spec.id) == true ? Result<>() : moved;
      }));
      const Remains remains = CCR_TRY(find_remains(cluster, host_, protection_));
      // A copy that is filled looks like a spare for the moment until it is recorded.
      const bool is_clear = records.empty() && remains.awaited.empty();
      if (std::exchange(was_clear, is_clear) && is_clear) return {};
      if (is_clear && !remains.has_spares) return {};
      if (std::exchange(awaited, remains.awaited) != remains.awaited || !remains.is_at_rest)
        since = Clock::now();
      if (Clock::now() - since > kIdleLimit) return fail("{} is still needed: {}", host_, awaited);
      if (!awaited.empty()) show_progress(host_ + ": " + awaited);
    }
  }

  Result<> evacuate(const Cluster& cluster, const Record& record) const {
    if (record.is_halted_by_guest()) CCR_TRY(suspend(cluster, record.spec));
    Evacuation evacuation(cluster, host_, protection_);
    const WorkloadStatus status =
        CCR_TRY(await(cluster, record.spec, "protected away from " + host_,
                      [&](const WorkloadStatus& now) { return evacuation.step(now); }));
    const control::PrimaryReport& report = status.report;
    say("{} is {}: primary {}, standby {}, witness {}{}", record.spec.name, name_of(report.state),
        status.record.primary.host, report.standby.empty() ? "none" : report.standby, report.witness,
        report.reason.empty() ? "" : " (" + report.reason + ")");
    return {};
  }

  std::string host_;
  bool gateway_ = false;
  bool undo_ = false;
  Protection protection_ = Protection::kKept;
  size_t parallel_ = 4;
};

}  // namespace

std::unique_ptr<Command> drain_command() { return std::make_unique<DrainCommand>(); }

}  // namespace ccr::cli
