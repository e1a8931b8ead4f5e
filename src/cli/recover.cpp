// `ccr recover`: carries out what rivals.h and recovery.h make of the evidence.
#include "cli/recover.h"

#include "base/hash.h"
#include "base/units.h"
#include "cli/await.h"
#include "cli/claims.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/halt.h"
#include "cli/jobs.h"
#include "cli/network_flags.h"
#include "cli/recovery_steps.h"
#include "cli/rescue.h"
#include "cli/restore.h"
#include "cli/rivals.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "directory/dry_runs.h"
#include "directory/files_notes.h"

namespace ccr::cli {
namespace {

using protocol::Lookup;

constexpr size_t kAtOnce = 64;
constexpr int kMaxRounds = 4;
constexpr Duration kVettingLimit = protocol::kRetireSilentAfter + 1s;
constexpr Duration kVettingPollInterval = 100ms;

tl::unexpected<Error> overtaken() {
  return tl::unexpected(
      Error{"its record keeps changing; look at `ccr status`, and try again if need be", ESTALE});
}

// A primary that was just restored may yet find that its witness went back.
Result<> outwait_vetting(const Cluster& cluster, const Case& found, const protocol::Record& last) {
  if (last.settled || found.evidence.is_running(last, Service::kReleasing)) return {};
  for (const Time limit = Clock::now() + kVettingLimit; Clock::now() < limit;) {
    const WorkloadStatus status = CCR_TRY(status_of(cluster, found.spec));
    if (status.is_releasing() || status.record.settled) break;
    if (!status.record.halted.empty()) return overtaken();
    CCR_TRY(cluster.pause(kVettingPollInterval));
  }
  return {};
}

Result<Lookup> write_over(const Cluster& cluster, const Case& found, const protocol::Record& record) {
  if (found.unreadable) return cluster.directory->replace(*found.unreadable, record);
  return found.evidence.stored ? cluster.directory->swap_and_claim(record, found.revision)
                               : cluster.directory->create(record);
}

// Does what find_last_record only played. A notary may answer and yet fail to sign.
Result<> put_back(const Cluster& cluster, Case& found, const Recovery& plan) {
  const protocol::Record& last = plan.parent;
  Evidence& evidence = found.evidence;
  // Its note may have gone with its record, and no note would say that it has no variables.
  if (!evidence.stored && last.spec.streams == protocol::StreamKind::kPaced)
    CCR_TRY(
        add_files_note(*cluster.directory, {last.spec.id, last.spec.conversion, directory::kUnknownFiles}));
  if (found.unreadable) {
    CCR_TRY(write_over(cluster, found, last));
  } else if (!evidence.stored) {
    CCR_TRY(cluster.notaries->put_back(last));
  } else if (!evidence.stored->has_notaries()) {
    CCR_TRY(cluster.directory->swap(last, found.revision));
  }
  const protocol::Record* sealed = evidence.newest_sealed();
  const Lookup now =
      CCR_TRY(sealed != nullptr ? cluster.notaries->lookup(*sealed) : cluster.notaries->lookup(found.spec));
  // A primary that only waited for its record may swap at once.
  const bool has_gone_on = plan.kind == Recovery::Kind::kPutBack && is_later(now.record, last);
  if (!now.awaited.empty()) return fail("{}", describe_awaited_notaries(now.awaited));
  if (!now.is_latest || (now.record != last && !has_gone_on)) return overtaken();
  found.unreadable.reset();
  found.revision = now.revision;
  evidence.stored = now.record;
  return {};
}

// Or they would stay a quorum for the history that was given up. The new notaries tell the rest (N7).
void tell_former_notaries(const Cluster& cluster, const Evidence& evidence, const protocol::Record& forced) {
  if (!forced.has_notaries()) return;
  std::vector<protocol::Notary> former(evidence.notaries.size());
  std::ranges::transform(evidence.notaries, former.begin(), &NotaryAnswer::notary);
  cluster.notaries->tell_sealed(forced, former);
}

Result<> write_record(const Cluster& cluster, const Case& found, Recovery plan) {
  protocol::Record& record = plan.record;
  if (plan.kind == Recovery::Kind::kForced) {
    const auto unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    protocol::recovery::start_generation(record, CCR_TRY(cluster.notaries->choose_notaries(record)), unix_ms,
                                         random_id());
  } else if (!plan.parent.has_notaries()) {
    record.sealers = record.notaries = CCR_TRY(cluster.notaries->choose_notaries(plan.parent));
  }
  const Lookup after = CCR_TRY(cluster.notaries->seal(write_over(cluster, found, record)));
  if (after.state == Lookup::State::kUnsealed)
    return fail("its new record may yet take effect, but {}", describe_awaited_notaries(after.awaited));
  // Only the next takeover follows the new record. A rival that won in its place has no higher term.
  const bool has_gone_on =
      after.record.generation_id == record.generation_id && after.record.term > record.term;
  const bool took = after.state == Lookup::State::kFound && after.record.has_notaries() &&
                    (after.record == record || has_gone_on);
  if (!took) return overtaken();
  if (plan.kind == Recovery::Kind::kForced) tell_former_notaries(cluster, found.evidence, after.record);
  return {};
}

// Such a record may be forged, or the true one from before a change of the secret (N8).
void warn_of_unproven_settings(const Evidence& evidence, const protocol::Spec& taken) {
  if (!evidence.stored || evidence.credible_records().size() == evidence.all_records().size()) return;
  const protocol::Spec& listed = evidence.stored->spec;
  std::set<std::string> fields;
  for (const nlohmann::json& change : nlohmann::json::diff(listed, taken)) {
    const std::string path = change.at("path");
    fields.insert(path.substr(1, path.find('/', 1) - 1));
  }
  if (fields.empty()) return;
  note(
      fmt::format("warning: etcd's record of {} has no proof of the present secret, and no host that answers "
                  "holds it. So force takes older settings, with {}, which differ in: {}",
                  taken.name, describe_ports(taken), fmt::join(fields, ", ")));
}

void warn_of_force(const Evidence& evidence, const Plan& plan) {
  const protocol::Spec& spec = plan.recovery.record.spec;
  warn_of_repeated_ids(spec);
  warn_of_unproven_settings(evidence, spec);
  if (plan.fence.stand_ins().empty()) return;
  note(
      fmt::format("warning: force relies on {}, which may be empty hosts in others' places. Those others "
                  "must be off, and "
                  "their disks erased before they run again, or they may serve the old history of {}",
                  fmt::join(plan.fence.stand_ins(), ", "), spec.name));
}

// A legacy record has one witness, and no reply is released until there is a second (W6). Unopened, it can at
// least be backed up.
Result<> check_room_to_open(const Cluster& cluster, const protocol::Record& record) {
  const protocol::Member* first =
      record.bridge ? &record.bridge->witness : record.replica(protocol::Role::kWitness);
  for (const directory::HostInfo& host : CCR_TRY(cluster.directory->hosts())) {
    const bool is_another = !host.roles.empty() && (first == nullptr || host.name != first->host);
    if (is_another && host.disk_used + record.spec.image_bytes <= host.disk_capacity) return {};
  }
  return fail("no host has room for its second witness, which needs {} of disk",
              format_size(record.spec.image_bytes));
}

class RecoverCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app =
        add_command(parent, "recover", "Rebuild records from the copies, after etcd's loss or a halt",
                    "  ccr recover --all\n  ccr recover book --force --yes\n"
                    "  ccr recover book --as book2 --port 9001");
    add_name(*app, "WORKLOAD", name_, "Its name, or its id if several had that name");
    app->add_flag("--all", all_, "Every workload that needs it");
    app->add_flag("--force", force_, "If nothing is safe, use the most advanced copy; replies may be lost");
    add_name(*app, "--from", side_,
             "With --force, if its copies have gone two ways: a host of the way to keep");
    app->add_option("--hosts", roll_, "Every host of the cluster, to open what was stored without notaries")
        ->type_name("LIST")
        ->delimiter(',')
        ->allow_extra_args(false);
    CLI::Option* as =
        add_name(*app, "--as", rescued_.name, "Leave it alone, and start its best copy as a new workload");
    declare_port_flag(*app, rescued_);
    declare_connect_flag(*app, rescued_.destinations);
    declare_survive_flag(*app, rescued_)->needs(as)->each([this](const std::string&) {
      given_.insert("--survive");
    });
    as->needs(app->get_option("--port")->group("Options")->needs(as));
    app->get_option("--connect")->needs(as);
    app->add_flag("--cancel-timer", cancel_timer_, "Restart one that its timer halted, with no timer set");
    app->add_flag("--dry-run", dry_run_, "Only say what would be done");
    app->add_flag("-y,--yes", yes_, "Do not ask before --force; needed without a terminal");
    return app;
  }

  Result<> check_usage(const Common& /*common*/) const override {
    if (all_ != name_.empty()) return fail("name one workload, or give --all");
    if (!rescued_.name.empty()) return all_ ? fail("--as needs one workload") : Result<>();
    if (!side_.empty() && (all_ || !force_)) return fail("--from needs --force, and one workload");
    return {};
  }

  Result<> run_unaided(const Cluster& cluster, const protocol::Spec& spec) {
    name_ = id_text(spec);
    is_unaided_ = true;
    std::set<protocol::WorkloadId> changed;
    return run_round(cluster, changed, true);
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    CCR_TRY(check_secret(cluster));
    if (force_ && !yes_ && !dry_run_) {
      CCR_TRY(confirm("--force",
                      "--force may lose replies that clients have received, and resets them. Go on?",
                      cluster.stop));
    }
    std::set<protocol::WorkloadId> changed;
    Result<> outcome = run_round(cluster, changed, false);
    for (int round = 2; !changed.empty(); ++round) {
      if (Result<> again = run_round(cluster, changed, round == kMaxRounds); !again) {
        if (!outcome) note(outcome.error().message);
        outcome = std::move(again);
      }
    }
    return outcome;
  }

  // Takes only those in `changed`, if there are any, and leaves there those whose records changed under it.
  Result<> run_round(const Cluster& cluster, std::set<protocol::WorkloadId>& changed, bool is_last) const {
    const std::set<protocol::WorkloadId> only = std::exchange(changed, {});
    const std::vector<Case> cases = CCR_TRY(gather_cases(cluster));
    std::vector<const Case*> jobs;
    for (const Case& found : cases) {
      const bool is_named = all_ || found.spec.name == name_ || id_text(found.spec) == name_;
      if (only.empty() ? is_named : only.contains(found.spec.id)) jobs.push_back(&found);
    }
    if (jobs.empty() && !all_) return fail("neither etcd nor any running host knows {}", name_);
    if (cases.empty()) say("neither etcd nor any running host knows a workload");
    return run_jobs(jobs.size(), kAtOnce, cluster.stop, [&](size_t index) -> Result<> {
      const Case& found = *jobs[index];
      const Result<> done = recover_among(cluster, found, cases);
      if (done) return {};
      if (done.error().code != ESTALE || is_last)
        return fail("cannot recover {}: {}", found.spec.name, done.error().message);
      const std::lock_guard lock(mutex_);
      changed.insert(found.spec.id);
      return {};
    });
  }

  Result<> recover_among(const Cluster& cluster, const Case& found, const std::vector<Case>& cases) const {
    const std::string id = id_text(found.spec);
    const Standing standing = CCR_TRY(judge_rivals(found, cases, id == name_));
    if (!standing.gives_way && !rescued_.name.empty())
      return rescue(
          cluster, found,
          {rescued_, given_, side_, cancel_timer_, dry_run_,
           std::bind_front(&RecoverCommand::hold_to_earlier_plans, this, std::cref(cluster), found.spec.id)});
    if (!standing.gives_way) return recover(cluster, found, standing.beaten);
    const std::string text = fmt::format(
        "{} looks deleted, and is left alone; if `ccr status` still lists it, `ccr delete {}` destroys the "
        "rest",
        found.describe(), id);
    const auto is_namesake = [&](const Case& other) { return &other != &found && other.spec.name == name_; };
    if (!all_ && std::ranges::none_of(cases, is_namesake)) return fail("{}", text);
    say("{}", text);
    return {};
  }

  // A real run settles for no less than the last dry run found, or its own last round.
  Result<> hold_to_earlier_plans(const Cluster& cluster, protocol::WorkloadId workload,
                                 const directory::Outlook& outlook, const std::string& outcome) const {
    if (dry_run_) return write_dry_run(*cluster.directory, workload, outlook);
    const directory::Outlook shown = CCR_TRY(read_dry_run(*cluster.directory, workload));
    const std::lock_guard lock(mutex_);
    if (!outlook.is_worse_than(shown) && !outlook.is_worse_than(std::exchange(outlooks_[workload], outlook)))
      return {};
    return fail(
        "a better copy was in reach when it was last planned, and it would now be {}; bring that back, or "
        "accept this by another --dry-run",
        outcome);
  }

  Result<> recover(const Cluster& cluster, Case found, const std::vector<const Case*>& beaten) const {
    const std::string& name = found.spec.name;
    if (found.unreadable && found.unreadable->is_newer) return fail("{}", found.unreadable->problem);
    found.evidence.roll.insert(roll_.begin(), roll_.end());
    if (found.evidence.stored && !found.evidence.stored->has_notaries())
      found.evidence.floor = CCR_TRY(cluster.directory->lookup(name, found.spec.id)).floor;
    Result<Plan> planned = make_plan(cluster, found, force_, side_);
    if (found.evidence.stored && !(planned && planned->recovery.kind == Recovery::Kind::kNotNeeded) &&
        CCR_TRY(cluster.directory->lookup(name, found.spec.id)).revision != found.revision)
      return overtaken();
    if (!planned && found.unreadable)
      return fail("{}; and {}", found.unreadable->problem, planned.error().message);
    if (!planned) return tl::unexpected(planned.error());
    const Recovery& plan = planned->recovery;
    if (plan.kind == Recovery::Kind::kNotNeeded) {
      CCR_TRY(outwait_vetting(cluster, found, plan.parent));
      const directory::Outlook safe{generation_of(plan.parent), true};
      if (dry_run_ && force_) CCR_TRY(write_dry_run(*cluster.directory, found.spec.id, safe));
      const CopyAnswer* primary = found.evidence.find_copy(plan.parent.primary.id);
      if (primary != nullptr && primary->end) {
        say("{} needs no recovery, but {}", name, *primary->end);
      } else {
        say("{} is running, and needs no recovery", name);
      }
      return {};
    }
    const bool is_routine = plan.kind == Recovery::Kind::kSafe && found.evidence.stored == plan.parent &&
                            plan.parent.has_notaries() && plan.parent.halted.empty() &&
                            !plan.parent.is_suspended() && beaten.empty();
    if (is_unaided_ && !is_routine) return fail("that takes `ccr recover {}`", name);
    if (plan.kind == Recovery::Kind::kForced && all_ &&
        found.evidence.is_running(plan.parent, Service::kReleasing))
      return fail("{}; it still serves, so --force resets its clients only if you name it", plan.doubt);
    if (!plan.parent.has_notaries()) CCR_TRY(check_room_to_open(cluster, plan.record));
    const directory::Outlook outlook{generation_of(plan.parent), plan.kind != Recovery::Kind::kForced,
                                     plan.reach};
    CCR_TRY(hold_to_earlier_plans(cluster, found.spec.id, outlook, describe(plan)));
    if (plan.kind == Recovery::Kind::kForced) warn_of_force(found.evidence, *planned);
    if (!dry_run_) {
      for (const Case* rival : beaten) CCR_TRY(cluster.directory->set_aside(rival->spec));
      CCR_TRY(clear_claims(cluster, plan.record.spec));
      if (plan.kind != Recovery::Kind::kForced && plan.parent.has_notaries())
        CCR_TRY(put_back(cluster, found, plan));
      CCR_TRY(take_steps(cluster, *planned).map_error([](const Error& error) {
        return Error{error.message + "; every copy and log is kept, so mend that and try again", error.code};
      }));
    }
    return carry_out(cluster, found, plan);
  }

  Result<> carry_out(const Cluster& cluster, const Case& found, Recovery plan) const {
    const std::string& name = found.spec.name;
    const bool had_bad_timer =
        protocol::recovery::was_stopped_by_timer(plan.parent) && plan.kind != Recovery::Kind::kPutBack;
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
    if (plan.kind != Recovery::Kind::kPutBack) CCR_TRY(write_record(cluster, found, plan));
    cluster.log_event(name, outcome);
    say("{} is {}", name, outcome);
    hasten_copies(cluster, found.evidence);
    Result<WorkloadStatus> status = await(cluster, found.spec, "running", &WorkloadStatus::is_releasing);
    if (had_bad_timer) CCR_TRY(watch_timer(cluster, plan.record));
    say("{} is running on {}", name, CCR_TRY(status).record.primary.host);
    return {};
  }

  static std::string describe(const Recovery& plan) {
    if (plan.kind == Recovery::Kind::kPutBack) return "recovered from its notaries, with nothing lost";
    if (plan.kind == Recovery::Kind::kSafe)
      return fmt::format("recovered from {}, with nothing lost", plan.source);
    std::string text =
        fmt::format("recovered by force from {}: replies may be lost, and all clients are reset ({}); {}",
                    plan.source, plan.doubt, plan.loss);
    if (plan.record.spec == plan.parent.spec) return text;
    return fmt::format(
        "{}; that copy is from before an upgrade, or from one that was rehearsed or failed, and runs `{}`",
        text, fmt::join(plan.record.spec.argv, " "));
  }

  std::string name_;
  std::string side_;
  std::vector<std::string> roll_;
  protocol::Spec rescued_;
  std::set<std::string> given_;  // flags that change its settings
  bool all_ = false;
  bool force_ = false;
  bool cancel_timer_ = false;
  bool dry_run_ = false;
  bool yes_ = false;
  bool is_unaided_ = false;

  mutable std::mutex mutex_;
  mutable std::map<protocol::WorkloadId, directory::Outlook> outlooks_;
};

}  // namespace

Result<> recover_unaided(Cluster cluster, const protocol::Spec& spec, const std::stop_token& stop) {
  cluster.stop = stop;
  return RecoverCommand().run_unaided(cluster, spec);
}

std::unique_ptr<Command> recover_command() { return std::make_unique<RecoverCommand>(); }

}  // namespace ccr::cli
