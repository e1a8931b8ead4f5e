#include "cli/lifecycle.h"

#include <algorithm>
#include <sstream>

#include "base/hash.h"
#include "base/units.h"
#include "cli/await.h"
#include "cli/jobs.h"
#include "cli/survey.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using directory::GatewayInfo;
using directory::HostInfo;
using protocol::Role;
using protocol::Spec;

constexpr Duration kPollInterval = 25ms;
constexpr Duration kGatewayLimit = 15s;  // outlasts a dead gateway's registration
constexpr Duration kPlacementLimit = 2s;
constexpr Duration kReleaseLimit = 10s;

Result<> check_unused(const Cluster& cluster, const Spec& spec) {
  if (CCR_TRY(cluster.directory->find(spec.name)))
    return fail("a workload named {} exists already", spec.name);
  const std::string owner = CCR_TRY(cluster.directory->port_owner(spec.port));
  if (!owner.empty()) return fail("port {} belongs to the workload {}", spec.port, owner);
  return {};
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
  return tl::unexpected(
      Error{fmt::format("cannot start {} on {}: {}", spec.name, host.name, reason), admitted.error().code});
}

// Moves on only from a host that is full or short of something: a guest that fails to start would fail
// anywhere.
Result<Spec> start_primary(const Cluster& cluster, const Spec& spec, const Blueprint& blueprint,
                           const std::vector<HostInfo>& candidates) {
  Result<Spec> outcome;
  for (const HostInfo& host : candidates) {
    Spec placed = placed_on(spec, host);
    outcome = admit_primary(cluster, placed, blueprint, host).map([&] { return std::move(placed); });
    if (outcome || (outcome.error().code != EAGAIN && !has_filled_up(cluster, spec, host))) break;
  }
  return outcome;
}

bool serves(const GatewayInfo& gateway, const Spec& spec) {
  return std::ranges::count(gateway.serving, spec.id) > 0;
}

Result<> await_gateways(const Cluster& cluster, const Spec& spec, bool serving) {
  for (const Time limit = Clock::now() + kGatewayLimit;; CCR_TRY(cluster.pause(kPollInterval))) {
    std::vector<GatewayInfo> lagging = CCR_TRY(cluster.directory->gateways());
    std::erase_if(lagging,
                  [&](const GatewayInfo& gateway) { return serving && !gateway.is_meant_for(spec); });
    if (serving && lagging.empty())
      note("warning: no gateway is running for it, so clients cannot connect yet");
    std::erase_if(lagging, [&](const GatewayInfo& gateway) { return serves(gateway, spec) == serving; });
    if (lagging.empty()) return {};
    for (const GatewayInfo& gateway : lagging) {
      const auto failure = std::ranges::find(gateway.failures, spec.id, &directory::PortFailure::workload);
      if (serving && failure != gateway.failures.end()) {
        return fail("port {} cannot be served by {}: {}", spec.port, gateway.name, failure->reason);
      }
    }
    const std::string text =
        fmt::format("{} has not {} port {}", lagging[0].name, serving ? "opened" : "closed", spec.port);
    if (Clock::now() > limit) return fail("{}", text);
    show_progress(spec.name + ": " + text);
  }
}

// The hosts take a name as a preference, since they must also replace a copy whose host has died.
Result<> check_named_hosts(const WorkloadStatus& status) {
  const Spec& spec = status.record.spec;
  for (const auto& [named, actual] : {std::pair(spec.preferred_standby, status.report.standby),
                                      std::pair(spec.preferred_witness, status.report.witness)}) {
    if (!named.empty() && named != actual) {
      return fail("{} did not take a copy of {}: it is full or does not answer", named, spec.name);
    }
  }
  return {};
}

Result<> check_room_for_missing_replica(const Cluster& cluster, const protocol::Record& record) {
  const std::vector<HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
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
    return now.is(control::State::kProtected);
  });
}

Result<> bring_up(const Cluster& cluster, const Spec& spec, const Blueprint& blueprint,
                  const std::vector<HostInfo>& candidates) {
  const Spec placed = CCR_TRY(start_primary(cluster, spec, blueprint, candidates));
  CCR_TRY(await_gateways(cluster, placed, true));
  const WorkloadStatus status = CCR_TRY(await_replicas(cluster, spec));
  CCR_TRY(check_named_hosts(status));
  say("{} is protected on port {}: primary {}, standby {}, witness {}", spec.name, spec.port,
      status.record.primary.host, status.report.standby, status.report.witness);
  return {};
}

// A host that does not answer finds the tombstone by itself.
void await_release(const Cluster& cluster, const Spec& spec, const std::string& address) {
  const control::Client host = cluster.host(address);
  if (!host.refresh(spec.id)) return;
  for (const Time limit = Clock::now() + kReleaseLimit; Clock::now() < limit;) {
    const Result<control::HostReport> report = host.report(spec.id);
    if (!report || !report->has_copies() || !cluster.pause(kPollInterval)) return;
  }
}

// `last` is the record that was removed.
Result<> await_removal(const Cluster& cluster, const Spec& spec, const protocol::Record& last) {
  const std::set<std::string> holders = addresses_in(last);
  const std::vector<std::string> addresses(holders.begin(), holders.end());
  in_parallel(addresses.size(), addresses.size(),
              [&](size_t index) { await_release(cluster, spec, addresses[index]); });
  return await_gateways(cluster, spec, false);
}

// Clients are served before a workload is protected, and what they were told must outlast a failed create.
// A first disk, or a successor to a withdrawn primary, takes a swap, so the record must not change meanwhile.
Result<> undo_create(const Cluster& cluster, const Spec& spec) {
  while (true) {
    const protocol::Lookup last = CCR_TRY(cluster.directory->lookup(spec.name, spec.id));
    std::optional<int64_t> revision;
    if (last.state == protocol::Lookup::State::kFound) {
      Result<> withdrawn = cluster.host(last.record.primary.address).withdraw(spec.id);
      if (!withdrawn && (last.record.replica(Role::kWitness) != nullptr || last.record.bridge))
        return withdrawn;
      revision = last.revision;
    }
    if (CCR_TRY(cluster.directory->remove(spec, revision))) return await_removal(cluster, spec, last.record);
  }
}

}  // namespace

Result<> create_workload(const Cluster& cluster, const Blueprint& blueprint, PrimaryChooser& chooser) {
  Spec spec = blueprint.spec;
  spec.id = random_id();
  CCR_TRY(check_unused(cluster, spec));
  const std::vector<HostInfo> candidates = CCR_TRY(chooser.choose(spec));
  CCR_TRY(check_secret(cluster, addresses_of(candidates)));
  Result<> created = bring_up(cluster, spec, blueprint, candidates);
  if (created) {
    cluster.log_event(spec.name,
                      fmt::format("created, with {} on port {}", format_size(spec.heap_bytes), spec.port));
    return {};
  }
  const Result<> undone = undo_create(cluster.uninterruptible(), spec);
  if (undone) return created;
  return fail("{}; {} stays until `ccr delete {} --yes`: {}", created.error().message, spec.name, spec.name,
              undone.error().message);
}

Result<> delete_workload(const Cluster& cluster, const Spec& spec) {
  const protocol::Lookup last = CCR_TRY(cluster.directory->lookup(spec.name, spec.id));
  CCR_TRY(cluster.directory->remove(spec));
  CCR_TRY(await_removal(cluster, spec, last.record));
  cluster.log_event(spec.name, "deleted");
  say("{} is deleted", spec.name);
  return {};
}

}  // namespace ccr::cli
