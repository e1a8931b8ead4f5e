// `ccr set`.
#include "cli/set.h"

#include "archive/records.h"
#include "base/units.h"
#include "cli/address_change.h"
#include "cli/claims.h"
#include "cli/command.h"
#include "cli/cpu_flags.h"
#include "cli/flags.h"
#include "cli/mover.h"
#include "cli/port_change.h"
#include "cli/rack_survival.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "cli/upgrade.h"
#include "cli/versions.h"

namespace ccr::cli {
namespace {

using protocol::Record;
using protocol::Spec;

constexpr Duration kAdoptionLimit = 2s;  // a copy that is later reads the record by itself
constexpr Duration kPollInterval = 10ms;

Result<Record> find_same(const Cluster& cluster, const Spec& workload) {
  Record record = CCR_TRY(cluster.find(workload.name));
  if (record.spec.id != workload.id) return fail("{} was deleted and made anew meanwhile", workload.name);
  return record;
}

void await_adoption(const Cluster& cluster, const Record& record) {
  const Time limit = Clock::now() + kAdoptionLimit;
  const auto is_behind = [&](const control::CopyReport& copy) {
    return record.names(copy.member.id) && rank_of(copy.record) < rank_of(record);
  };
  for (const std::string& address : addresses_in(record)) {
    const control::Client host = cluster.host(address);
    while (host.refresh(record.spec.id) && Clock::now() < limit && cluster.pause(kPollInterval)) {
      const Result<control::HostReport> report = host.report(record.spec.id);
      if (!report || std::ranges::none_of(report->copies, is_behind)) break;
    }
  }
}

tl::unexpected<Error> refuse(const Spec& workload, const std::string& reason) {
  return fail("{} cannot change: {}", workload.name, reason);
}

Placement hosts_named_by(const Change& change) { return Placement::named_by(change.applied_to({})); }

bool needs_moves(const Record& record, const Change& change) {
  const Placement named = hosts_named_by(change);
  return !Placement::of(record, named).satisfies(named);
}

// The host that must take its far witness before it can survive a rack, or "".
Result<std::string> witness_to_move_first(const Cluster& cluster, const Record& record,
                                          const Change& change) {
  const Spec wanted = change.applied_to(record.spec);
  if (!wanted.survives_rack || record.spec.survives_rack) return "";
  const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  Result<std::string> host =
      plan_rack_survival(record, wanted, hosts, CCR_TRY(cluster.directory->gateways()));
  return host ? host : refuse(record.spec, host.error().message);
}

// The record that follows from a change, or why it may not. The dry run and every swap come through here, so
// nothing is written over a record that has not passed.
Result<Record> with_change(const Cluster& cluster, Record record, Change change,
                           const SpecEdit& edit_spec = {}) {
  const Spec before = record.spec;
  const Spec after = change.applied_to(before);
  CCR_TRY(check_settings(after));
  if (hosts_named_by(change) != Placement()) CCR_TRY(check_named_hosts(after));
  if (!record.has_notaries()) return refuse(before, std::string(protocol::kIsUnopened));
  if (!record.handed_over.empty()) return refuse(before, record.why_suspended());
  CCR_TRY(witness_to_move_first(cluster, record, change));
  const Result<> waivable = check_waiver(before, before.cpu_features & change.waived_features);
  if (!waivable && !CCR_TRY(status_of(cluster, before)).is(control::State::kDown))
    return tl::unexpected(waivable.error());
  if (needs_moves(record, change)) {
    if (record.dispute.open)
      return refuse(before, "`ccr verify` found that its copies differ, so none may move");
    // While copies move, the record names no hosts for them. The old names would draw them back, and with the
    // new ones `ccr apply` would take a change that was cut short for done.
    change.values.preferred_primary = change.values.preferred_standby = change.values.preferred_witness = "";
  }
  record.spec = change.applied_to(before);
  if (edit_spec) CCR_TRY(edit_spec(record.spec));
  if (before.publications.empty() && !after.publications.empty()) {
    if (const Result<> known = check_may_publish(cluster, record); !known)
      return refuse(before, known.error().message);
  }
  if (record.spec != before) ++record.successions_barred;  // an upgrade under way has the old settings
  return record;
}

Result<Record> record_change(const Cluster& cluster, const Spec& workload, const Change& change,
                             const SpecEdit& edit_spec = {}) {
  Record last;
  const auto edit = [&](Record& record) -> Result<> {
    last = record = CCR_TRY(with_change(cluster, record, change, edit_spec));
    return {};
  };
  CCR_TRY(archive::change_record({*cluster.directory, *cluster.notaries, cluster.security}, workload, edit));
  await_adoption(cluster, last);
  return last;
}

// Other commands may change its other settings meanwhile.
Result<> move_and_name(const Cluster& cluster, Record record, Change change) {
  std::erase_if(change.settings, [](const std::string& name) {
    return name != "primary" && name != "standby" && name != "witness";
  });
  change.waived_features = 0;
  while (needs_moves(record, change)) {
    CCR_TRY(move_copies(cluster, record.spec, hosts_named_by(change)));
    record = CCR_TRY(record_change(cluster, record.spec, change));
  }
  return {};
}

class SetCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "set", "Change a workload's hosts, ports, limits or epochs, keeping its clients",
                    "  ccr set book --hang-limit 2s --epoch fixed:5ms\n"
                    "  ccr set book --primary a7 --witness a8 --dry-run\n"
                    "  ccr set book --unset primary,witness\n"
                    "  ccr set book --address 10.0.5.17/24  # this alone ends its connections");
    declare_workload_flags(*app, change_.values);
    declare_without_cpu(*app, change_.waived_features);
    for (CLI::Option* flag : app->get_options()) {
      if (flag == app->get_help_ptr()) continue;
      flag->group("Options");  // none is required
      flag->each([this, flag](const std::string&) { change_.settings.insert(flag->get_single_name()); });
    }
    for (const char* flag : {"--env", "--file"})
      app->add_option(flag, start_inputs_)->allow_extra_args(false)->group("");
    required(add_name(*app, "WORKLOAD", change_.values.name, "Its name"));
    app->add_option("--unset", unset_,
                    "Any of primary,standby,witness, which then stay where they are, connect and publish")
        ->type_name("FLAG")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->check(CLI::IsMember({"primary", "standby", "witness", "connect", "publish"}).description(""));
    app->add_flag("--dry-run", dry_run_, "Only check it, and say what would change");
    declare_absent_hosts_flag(*app, absent_hosts_);
    return app;
  }

  bool takes_shared_keys() const override { return false; }

  Result<> check_usage(const Common& /*common*/) const override {
    if (!start_inputs_.empty())
      return fail("a program gets --env and --file only as it starts: give them to `ccr upgrade`");
    if (change_.settings.empty() && unset_.empty()) return fail("say what to change; see ccr set --help");
    for (const std::string& name : unset_) {
      if (change_.settings.contains(name)) return fail("--{} is both given and unset", name);
    }
    return {};
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    change_.settings.insert(unset_.begin(), unset_.end());
    CCR_TRY(check_secret(cluster));
    const Record record = CCR_TRY(cluster.find(change_.values.name));
    change_.values.id = record.spec.id;
    if (const Spec wanted = change_.applied_to(record.spec); wanted.claims() != record.spec.claims()) {
      if (dry_run_ && absent_hosts_ == AbsentHosts::kForget) absent_hosts_ = AbsentHosts::kIgnoreOnce;
      if (const Result<> unclaimed = check_unclaimed(cluster, {&wanted, 1}, absent_hosts_); !unclaimed)
        return refuse(wanted, unclaimed.error().message);
    }
    CCR_TRY(check_change(cluster, change_));
    const std::string text = describe_differences(record.spec, change_.applied_to(record.spec));
    if (change_.applied_to(record.spec).address != record.spec.address)
      note("its connections end with this change");
    say("set {}: {}{}", record.spec.name, text.empty() ? "it has those settings already" : text,
        needs_moves(record, change_) ? "; copies must move" : "");
    return dry_run_ ? Result<>() : change_workload(cluster, change_);
  }

  Change change_;
  std::vector<std::string> unset_;
  std::vector<std::string> start_inputs_;  // only to be refused
  AbsentHosts absent_hosts_ = AbsentHosts::kRefuse;
  bool dry_run_ = false;
};

}  // namespace

// What it checks beyond the record only spares a vain attempt: the hosts decide that again.
Result<> check_change(const Cluster& cluster, const Change& change) {
  const Record found = CCR_TRY(find_same(cluster, change.values));
  const WorkloadStatus status = CCR_TRY(status_of(cluster, found.spec));
  CCR_TRY(with_change(cluster, status.record, change));
  const Spec& before = status.record.spec;
  const Spec after = change.applied_to(before);
  if (!status.report.upgrade.empty()) return refuse(before, "an upgrade or a resize is under way");
  if (after.heap_bytes < before.heap_bytes && after.heap_bytes < status.report.heap_used_bytes)
    return refuse(before,
                  fmt::format("it has {} of its heap in use", format_size(status.report.heap_used_bytes)));
  if (after.address != before.address) {
    if (after.mappings() != before.mappings())
      return refuse(before, "set its ports first, and then its address");
    if (const Result<> possible = check_address_change(cluster, status.record, after.address); !possible)
      return refuse(before, possible.error().message);
  }
  if (after.mappings() != before.mappings()) {
    if (const Result<> possible = check_port_change(cluster, status.record, after); !possible)
      return refuse(before, possible.error().message);
  }
  if (!needs_moves(status.record, change)) return {};
  if (status.is(control::State::kDown) && !status.report.in_sync)
    return refuse(before, "no copy can move while it is down: " + status.report.reason);
  const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  const auto moves =
      plan_moves(after, Placement::of(status.record, hosts_named_by(change)), hosts_named_by(change), hosts);
  if (!moves) return refuse(before, moves.error().message);
  return {};
}

Result<> change_workload(const Cluster& cluster, const Change& change) {
  const Spec running = CCR_TRY(find_same(cluster, change.values)).spec;
  Spec before = running;
  Change rest = change;
  if (rest.settings.erase("memory") > 0 && before.heap_bytes != change.values.heap_bytes) {
    before.heap_bytes = change.values.heap_bytes;
    CCR_TRY(upgrade_workload(cluster, running, {before}));
  }
  const Spec with_ports =
      rest.settings.erase("port") > 0 ? Change{change.values, {"port"}}.applied_to(before) : before;
  if (change.settings.contains("port")) {
    CCR_TRY(change_ports(cluster, with_ports, [&](const SpecEdit& edit) {
      return record_change(cluster.uninterruptible(), before, {}, edit).map([](const Record&) {});
    }));
  }
  if (rest.settings.erase("address") > 0) {
    const Spec resized = CCR_TRY(find_same(cluster, running)).spec;
    CCR_TRY(change_address(cluster, resized, change.values.address));
  }
  // Or replies would wait for that fill.
  const Record current = CCR_TRY(find_same(cluster, before));
  const std::string outside = CCR_TRY(witness_to_move_first(cluster, current, rest));
  if (!outside.empty()) CCR_TRY(move_copies(cluster, before, {.witness = outside}));
  const Record changed = CCR_TRY(record_change(cluster, before, rest));
  const std::string text = describe_differences(before, rest.applied_to(with_ports));
  if (needs_moves(changed, rest) || !text.empty())
    cluster.log_event(before.name, "set: " + (text.empty() ? "the same hosts" : text));
  if (const Result<> moved = move_and_name(cluster, changed, rest); !moved)
    return fail("{}; {} names those hosts only once this command has succeeded", moved.error().message,
                before.name);
  return {};
}

std::unique_ptr<Command> set_command() { return std::make_unique<SetCommand>(); }

}  // namespace ccr::cli
