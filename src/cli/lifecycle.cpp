#include "cli/lifecycle.h"
#include "cli/keyed_hash.h"

#include <algorithm>
#include <sstream>

#include "base/hash.h"
#include "base/units.h"
#include "cli/archive_wait.h"
#include "cli/await.h"
#include "cli/cases.h"
#include "cli/cpu_flags.h"
#include "cli/disk_checks.h"
#include "cli/jobs.h"
#include "cli/named_hosts.h"
#include "cli/network_flags.h"
#include "cli/patience.h"
#include "cli/terminal.h"
#include "cli/versions.h"
#include "directory/files_notes.h"
#include "notary/cluster_version.h"
#include "protocol/recovery/fence.h"

namespace ccr::cli {
namespace {

using directory::GatewayInfo;
using directory::HostInfo;
using protocol::Role;
using protocol::Spec;

constexpr Duration kPollInterval = 25ms;
constexpr Duration kGatewayLimit = 15s;        // outlasts a dead gateway's registration
constexpr Duration kRestForEachGateway = 4ms;  // between two reads of their list
constexpr Duration kPlacementLimit = 2s;
constexpr Duration kReleaseLimit = 10s;
constexpr Duration kReportLimit = 2s;

// No reply is released before a witness is recorded, and the last witness never leaves the record (R12).
bool has_never_served(const protocol::Record& record) {
  return record.has_notaries() && record.term == 1 && record.members().size() == 1 && record.primary.id != 0;
}

// The revision of a record that is all there is of its workload.
std::optional<int64_t> find_bare_record(const Cluster& cluster, const protocol::Record& listed) {
  if (!has_never_served(listed)) return std::nullopt;
  const Result<control::HostReport> report = cluster.host(listed.primary.address).report(listed.spec.id);
  if (!report || report->has_copies()) return std::nullopt;
  const Result<protocol::Lookup> sealed = cluster.notaries->lookup(listed.spec);
  if (!sealed || !is_last(*sealed) || !has_never_served(sealed->record)) return std::nullopt;
  return sealed->revision;
}

Result<> free_name_and_ports(const Cluster& cluster, const Spec& spec) {
  const std::optional<protocol::Lookup> namesake = CCR_TRY(cluster.directory->find(spec.name));
  if (namesake && !CCR_TRY(remove_if_cut_short(cluster, namesake->record)))
    return fail("a workload named {} exists already", spec.name);
  return clear_claims(cluster, spec);
}

// Beside one of those, a host of 0.5.0 would make a record without notaries.
Result<> check_daemons(const Cluster& cluster) {
  const std::vector<HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  const std::vector<std::string> old = notary::old_daemons(hosts, CCR_TRY(cluster.directory->gateways()));
  if (old.empty()) return {};
  return fail("{} {}", notary::kRefusedOn, fmt::join(old, ", "));
}

bool has_filled_up(const Cluster& cluster, const Spec& spec, const HostInfo& host) {
  const Result<control::HostReport> report = cluster.host(host.address).report(spec.id);
  return report && !hosts_with_room({report->host}, spec, Role::kPrimary, {});
}

Result<> admit_primary(const Cluster& cluster, const Spec& spec, const Blueprint& blueprint,
                       const HostInfo& host) {
  const Ticker ticker(spec.name + ": starting on " + host.name);
  const protocol::Member member{random_id(), Role::kPrimary, host.name, host.address};
  const control::Admission admission{.spec = spec, .member = member, .files_hash = blueprint.files_hash()};
  const ByteView program = blueprint.program.view();
  const Result<> admitted =
      blueprint.admit ? blueprint.admit(cluster, admission, program)
                      : cluster.host(host.address).admit(admission, program, blueprint.files.view());
  if (cluster.stop.stop_requested()) return fail("interrupted");
  if (admitted) return {};
  std::istringstream lines(admitted.error().message);  // the guest's output follows the reason
  std::string reason;
  std::getline(lines, reason);
  for (std::string line; std::getline(lines, line);) note(fmt::format("{}: guest: {}", spec.name, line));
  return tl::unexpected(Error{
      fmt::format("cannot start {} on {}: {}{}", spec.name, host.name, reason, cpu_advice(reason, "add")),
      admitted.error().code});
}

// Moves on only from a host that is full or short of something: a guest that fails to start would fail
// anywhere.
Result<Spec> start_primary(const Cluster& cluster, const Spec& spec, const Blueprint& blueprint,
                           const std::vector<HostInfo>& candidates) {
  Result<Spec> outcome;
  for (const HostInfo& host : candidates) {
    Spec placed = placed_on(spec, blueprint.usable_features, host);
    outcome = admit_primary(cluster, placed, blueprint, host).map([&] { return std::move(placed); });
    if (outcome || (outcome.error().code != EAGAIN && !has_filled_up(cluster, spec, host))) break;
  }
  return outcome;
}

bool serves(const GatewayInfo& gateway, const Spec& spec) {
  return std::ranges::count(gateway.serving, spec.id) > 0;
}

Result<> await_gateways(const Cluster& cluster, const Spec& spec, bool serving) {
  if (spec.has_address()) return {};
  Duration rest{};
  for (const Time limit = Clock::now() + kGatewayLimit;; CCR_TRY(cluster.pause(rest))) {
    std::vector<GatewayInfo> lagging =
        CCR_TRY(read_patiently(cluster, [&] { return cluster.directory->gateways(); }));
    rest = std::max(kPollInterval, kRestForEachGateway * std::ssize(lagging));
    std::erase_if(lagging,
                  [&](const GatewayInfo& gateway) { return serving && !gateway.is_meant_for(spec); });
    if (serving && lagging.empty())
      note("warning: no gateway is running for it, so clients cannot connect yet");
    std::erase_if(lagging, [&](const GatewayInfo& gateway) { return serves(gateway, spec) == serving; });
    if (lagging.empty()) return {};
    for (const GatewayInfo& gateway : lagging) {
      const auto failure = std::ranges::find(gateway.failures, spec.id, &directory::PortFailure::workload);
      if (serving && failure != gateway.failures.end()) {
        return fail("{} cannot be served by {}: {}", describe_ports(spec), gateway.name, failure->reason);
      }
    }
    const std::string text =
        fmt::format("{} has not {} {}", lagging[0].name, serving ? "opened" : "closed", describe_ports(spec));
    if (Clock::now() > limit) return fail("{}", text);
    show_progress(spec.name + ": " + text);
  }
}

Result<> check_room_for_missing_replica(const Cluster& cluster, const protocol::Record& record) {
  const std::vector<HostInfo> hosts =
      CCR_TRY(read_patiently(cluster, [&] { return cluster.directory->hosts(); }));
  for (const Role role : {Role::kStandby, Role::kWitness}) {
    if (record.replica(role) == nullptr) CCR_TRY(hosts_with_room(hosts, record.spec, role, hosts_in(record)));
  }
  return {};
}

// Others may have taken the room since it was checked. A primary would wait for ever; a user should not.
Result<WorkloadStatus> await_replicas(const Cluster& cluster, const Spec& spec) {
  Time last_activity = Clock::now();
  uint64_t version = 0;
  return await(cluster, spec, "protected", [&](const WorkloadStatus& now) -> Result<bool> {
    if (now.report.resync || std::exchange(version, now.record.version) != now.record.version)
      last_activity = Clock::now();
    if (Clock::now() - last_activity > kPlacementLimit) {
      CCR_TRY(check_room_for_missing_replica(cluster, now.record));
      last_activity = Clock::now();
    }
    return now.is_protected_but_for_epochs();
  });
}

Result<> bring_up(const Cluster& cluster, const Spec& spec, bool is_restored) {
  CCR_TRY(await_gateways(cluster, spec, true));
  const WorkloadStatus first = CCR_TRY(await_replicas(cluster, spec));
  const WorkloadStatus status = CCR_TRY(await_named_hosts(cluster, first));
  if (status.report.ended && !is_restored)
    return fail("{} has ended already: {}", spec.name,
                status.report.reason.substr(0, status.report.reason.find(';')));
  const bool lacks_disks = protocol::lacks_only_room(status.report.reason);
  if (status.report.ended || lacks_disks) note("warning: " + status.report.reason);
  warn_of_small_disks(cluster, status.record);
  say("{} is {} on {}: primary {}, standby {}, witness {}", spec.name,
      lacks_disks ? "replicated" : "protected", describe_ports(spec), status.record.primary.host,
      status.report.standby, status.report.witness);
  return {};
}

// Whether that host says that it has no copy. One that does not answer finds the tombstone by itself. A
// refused connection proves nothing, since it may come from a firewall.
Result<bool> await_release(const Cluster& cluster, const Spec& spec, const std::string& address) {
  const control::Client host = cluster.host(address);
  if (!host.refresh(spec.id)) return false;
  for (const Time limit = Clock::now() + kReleaseLimit;; CCR_TRY(cluster.pause(kPollInterval))) {
    const Result<control::HostReport> report = host.report(spec.id);
    if (!report) return false;
    if (!report->has_copies()) return true;
    if (Clock::now() >= limit) return fail("{} still has its copy", report->host.name);
  }
}

// `last` is the record that was removed. Without etcd, its primary goes on for as long as all its replicas
// answer (R6).
Result<> await_removal(const Cluster& cluster, const Spec& spec, const protocol::Record& last) {
  const std::set<std::string> holders = addresses_in(last);
  const std::vector<std::string> addresses(holders.begin(), holders.end());
  std::vector<Result<bool>> releases(addresses.size());
  in_parallel(addresses.size(), addresses.size(),
              [&](size_t index) { releases[index] = await_release(cluster, spec, addresses[index]); });
  std::set<std::string> silent;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (!CCR_TRY(releases[index])) silent.insert(addresses[index]);
  }
  const auto is_silent = [&](const protocol::Member& member) { return silent.contains(member.address); };
  const std::vector<protocol::Member> needed = protocol::recovery::copies_needed_by(last);
  if (!needed.empty() && std::ranges::all_of(needed, is_silent))
    return fail("neither its primary on {} nor a replica was seen to stop", last.primary.host);
  return await_gateways(cluster, spec, false);
}

// Some host must vouch for the secret, and a primary that runs must be seen to stop.
Result<> check_reach(const Cluster& cluster, const protocol::Record& record) {
  std::set<std::string> addresses = addresses_of(CCR_TRY(cluster.directory->hosts()));
  addresses.merge(addresses_in(record));
  CCR_TRY(prove_secret(cluster, addresses));
  if (record.primary.id == 0) return {};
  Reports reports = ask_hosts(cluster, {record.primary.address}, kReportLimit);
  for (const auto& [address, problem] : CCR_TRY(outwait_silent_hosts(cluster, reports)))
    return fail("{}; nothing was changed", problem);
  return {};
}

// Nothing if etcd has no record.
std::optional<int64_t> revision_of(const protocol::Lookup& lookup) {
  return lookup.revision != 0 ? std::optional(lookup.revision) : std::nullopt;
}

struct Removal {
  protocol::Record last;
  std::optional<std::string> doubt{};  // why there may be a later record
  bool was_deleted = false;
};

// For when neither etcd nor a round among the notaries can tell.
Result<Removal> search_for_last(const Cluster& cluster, const protocol::Record& known) {
  const std::vector<Case> cases = CCR_TRY(gather_cases(cluster));
  const Case* found = find_case(cases, known.spec.id);
  if (found == nullptr || found->evidence.is_empty()) return Removal{known, "no copy remembers a record"};
  LastRecord last = find_last_record(found->evidence);
  if (last.is_deleted || has_no_unknown_primary(found->evidence))
    return Removal{std::move(last.record), {}, last.is_deleted};
  return Removal{std::move(last.record), std::move(last.doubt)};
}

// The checks take seconds, in which the workload may move, and the hosts that it left cannot say that it
// has stopped. So only the record that was read is removed.
Result<Removal> remove_record(const Cluster& cluster, const protocol::Record& known, bool forgets_archives) {
  const Spec& spec = known.spec;
  Removal removal{known};
  LastReplies last_replies(cluster);
  for (std::optional<protocol::CopyId> reached;; CCR_TRY(cluster.pause(kPollInterval))) {
    const protocol::Lookup sealed = CCR_TRY(cluster.notaries->lookup(spec));
    if (is_last(sealed)) {
      removal = {sealed.record};
    } else if (sealed.state != protocol::Lookup::State::kDeleted) {
      removal = CCR_TRY(search_for_last(cluster, known));
      if (!removal.was_deleted && !forgets_archives) CCR_TRY(check_unarchived(removal.last));
    }
    if (std::exchange(reached, removal.last.primary.id) != removal.last.primary.id)
      CCR_TRY(check_reach(cluster, removal.last));
    if (is_last(sealed) && !forgets_archives && !CCR_TRY(last_replies.store(sealed.record))) continue;
    if (!CCR_TRY(cluster.directory->remove(spec, revision_of(sealed)))) continue;
    tidy_claims(cluster, spec);
    return removal;
  }
}

// Tells the notaries, and every other host that has been one, so that no older etcd brings the workload back.
Result<> notarise_removal(const Cluster& cluster, const protocol::Record& last) {
  protocol::Record holders{last.spec};
  bool is_outdated = false;
  std::set<std::string> addresses = addresses_of(CCR_TRY(cluster.directory->hosts()));
  addresses.merge(all_addresses_in(last));
  for (const auto& [address, held] : cluster.notaries->read(addresses, last.spec.id)) {
    if (!held) continue;
    const bool has_entry = held->entries.contains(last.spec.id);
    is_outdated |= !last.has_notaries() && has_entry && held->entries.at(last.spec.id).record;
    if (has_entry ||
        std::ranges::any_of(last.notaries, std::bind_front(protocol::stands_in_for, held->notary)))
      holders.notaries.push_back(held->notary);
  }
  const std::vector<std::string> untold = cluster.notaries->tell_deleted(holders);
  if (is_outdated) return fail("etcd had gone back, and it may have moved to hosts that are not known");
  protocol::Tally told(last.notaries);
  for (const protocol::Notary& notary : holders.notaries) {
    if (std::ranges::count(untold, notary.host) == 0) told.add_or_stand_in(notary);
  }
  if (told.is_quorum()) return {};
  return fail("its notaries on {} have not heard of it", fmt::join(told.missing(), ", "));
}

// For a halted workload whose primary is gone. Only a swap lets it go on, and each witness has all that it
// has released, but for datagrams.
bool witnesses_show_no_reply(const Cluster& cluster, const protocol::Lookup& last) {
  const protocol::Record& record = last.record;
  const auto has_none = [&](const protocol::Member& witness) {
    const Result<control::HostReport> report = cluster.host(witness.address).report(record.spec.id);
    return report && std::ranges::any_of(report->copies, [&](const control::CopyReport& copy) {
             return copy.member == witness && copy.complete && copy.progress == 0;
           });
  };
  return !record.halted.empty() && !record.replies_lost && record.distrusted == 0 &&
         generation_of(record) == 0 && last.floor == 0 && !record.bridge &&
         record.spec.publications.empty() && std::ranges::all_of(record.witnesses(), has_none);
}

// Clients are served before a workload is protected, and what they were told must outlast a failed create.
// A first disk, or a successor to a withdrawn primary, takes a swap, so the record must not change meanwhile.
Result<> undo_create(const Cluster& cluster, const Spec& spec, bool was_started,
                     const std::function<void()>& on_undone) {
  while (true) {
    protocol::Lookup last = CCR_TRY(cluster.notaries->lookup(spec));
    if (last.predates_restore() || (was_started && last.state == protocol::Lookup::State::kMissing))
      return fail("etcd has gone back, so it may have served clients");
    if (!last.awaited.empty() && (was_started || last.record.version > 1))
      return fail("it may have served clients, and {}", describe_awaited_notaries(last.awaited));
    if (last.state == protocol::Lookup::State::kFound) {
      Result<> withdrawn = cluster.host(last.record.primary.address).withdraw(spec.id);
      if (!withdrawn && witnesses_show_no_reply(cluster, last)) withdrawn = {};
      if (!withdrawn && (last.record.replica(Role::kWitness) != nullptr || last.record.bridge))
        return withdrawn;
    }
    if (!CCR_TRY(cluster.directory->remove(spec, revision_of(last)))) continue;
    last.record.spec = spec;
    std::ignore = notarise_removal(cluster, last.record);  // it has served nobody
    if (on_undone && last.state != protocol::Lookup::State::kDeleted) on_undone();
    return await_removal(cluster, spec, last.record);
  }
}

}  // namespace

bool was_cut_short(const Cluster& cluster, const protocol::Record& listed) {
  return find_bare_record(cluster, listed).has_value();
}

Result<bool> remove_if_cut_short(const Cluster& cluster, const protocol::Record& listed) {
  if (!was_cut_short(cluster, listed)) return false;
  CCR_TRY(cluster.pause(kReportLimit));  // another command's primary may be about to lead
  const std::optional<int64_t> revision = find_bare_record(cluster, listed);
  if (!revision || !CCR_TRY(cluster.directory->remove(listed.spec, revision))) return false;
  cluster.notaries->tell_deleted(listed);
  cluster.log_event(listed.spec.name, "removed the record of a create that was cut short");
  return true;
}

Result<> create_workload(const Cluster& cluster, const Blueprint& blueprint, PrimaryChooser& chooser) {
  if (!blueprint.spec.publications.empty()) CCR_TRY(check_may_publish(cluster, {blueprint.spec}));
  Spec spec = blueprint.spec;
  spec.id = random_id();
  CCR_TRY(free_name_and_ports(cluster, spec));
  CCR_TRY(check_daemons(cluster));
  const std::vector<HostInfo> candidates = CCR_TRY(chooser.choose(spec, blueprint.usable_features));
  CCR_TRY(check_secret(cluster, addresses_of(candidates)));
  const Result<Spec> started = start_primary(cluster, spec, blueprint, candidates);
  Result<> created = started.and_then(
      [&](const Spec& placed) { return bring_up(cluster, placed, blueprint.admit != nullptr); });
  if (created) {
    const bool keeps_inputs = blueprint.admit && spec.streams == protocol::StreamKind::kPaced;
    std::ignore = write_files_note(  // they then count as changed
        *cluster.directory,
        {spec.id, spec.conversion,
         keeps_inputs ? directory::kUnknownFiles
                      : keyed_hash(cluster.security, spec.id, blueprint.users_files_hash())});
    cluster.log_event(
        spec.name, fmt::format("created, with {} on {}", format_size(spec.heap_bytes), describe_ports(spec)));
    return {};
  }
  const Result<> undone =
      undo_create(cluster.uninterruptible(), spec, started.has_value(), blueprint.on_undone);
  if (undone) return created;
  return fail("{}; {} stays until `ccr delete {} --yes`: {}", created.error().message, spec.name, spec.name,
              undone.error().message);
}

Result<> delete_workload(const Cluster& cluster, const protocol::Record& known, const Deletion& how) {
  const Spec& spec = known.spec;
  const std::string name = how.by_id ? id_text(spec) : spec.name;
  const auto [last, doubt, was_deleted] = CCR_TRY(remove_record(cluster, known, how.forgets_archives));
  cluster.log_event(spec.name, how.by_id ? "the one with the id " + name + " is deleted" : "deleted");
  const Result<> notarised = notarise_removal(cluster.uninterruptible(), last);
  Result<> removed = await_removal(cluster, spec, last);
  if (removed && doubt) removed = fail("it may have moved to hosts that are not known ({})", *doubt);
  if (removed) removed = notarised;
  if (!removed) {
    return fail(
        "{0} is deleted in etcd, but {1}; until all have read that, {0} may still answer clients, and all of "
        "it will be lost",
        name, removed.error().message);
  }
  say("{} is deleted", name);
  return {};
}

}  // namespace ccr::cli
