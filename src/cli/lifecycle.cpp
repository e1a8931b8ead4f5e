#include "cli/lifecycle.h"

#include <algorithm>

#include "base/hash.h"
#include "base/units.h"
#include "cli/survey.h"
#include "cli/terminal.h"
#include "control/ranking.h"

namespace ccr::cli {
namespace {

using control::Need;
using directory::GatewayInfo;
using directory::HostInfo;
using protocol::Role;
using protocol::Spec;

constexpr size_t kMaxCandidates = 8;
constexpr Duration kPollInterval = 25ms;
constexpr Duration kGatewayLimit = 15s;  // outlasts a dead gateway's registration
constexpr Duration kReleaseLimit = 10s;

Spec placed_on(Spec spec, const HostInfo& primary) {
  spec.cpu_features = primary.cpu_features;
  spec.rack = primary.rack;
  return spec;
}

Result<std::vector<HostInfo>> hosts_for(const std::vector<HostInfo>& hosts, const Need& need, uint64_t seed) {
  control::Ranking ranking = control::rank_hosts(hosts, need, seed);
  if (!ranking.hosts.empty()) return std::move(ranking.hosts);
  return fail("no host has room for the {} of {} ({})", name_of(need.role), need.spec.name,
              ranking.obstacles);
}

Result<> check_room_for_replicas(const std::vector<HostInfo>& hosts, const Spec& spec,
                                 const HostInfo& primary) {
  const Need standby_need{spec, Role::kStandby, {primary.name}, spec.preferred_standby};
  const HostInfo standby = CCR_TRY(hosts_for(hosts, standby_need, 0))[0];
  CCR_TRY(hosts_for(hosts, {spec, Role::kWitness, {primary.name, standby.name}, spec.preferred_witness}, 0));
  return {};
}

Result<> check_unused(const Cluster& cluster, const Spec& spec) {
  if (CCR_TRY(cluster.directory->find(spec.name)))
    return fail("a workload named {} exists already", spec.name);
  const std::string owner = CCR_TRY(cluster.directory->port_owner(spec.port));
  if (!owner.empty()) return fail("port {} belongs to the workload {}", spec.port, owner);
  return {};
}

// What etcd says of a host may be seconds old.
Result<> check_room_now(const Cluster& cluster, const Spec& spec, const HostInfo& host) {
  const Result<control::HostReport> report = cluster.host(host.address).report(spec.id);
  if (!report) return fail("the host {} does not answer: {}", host.name, report.error().message);
  CCR_TRY(hosts_for({report->host}, {spec, Role::kPrimary}, 0));
  return {};
}

Result<> admit_primary(const Cluster& cluster, const Spec& spec, ByteView program, const HostInfo& host) {
  const Ticker ticker(spec.name + ": starting on " + host.name);
  const protocol::Member member{random_id(), Role::kPrimary, host.name, host.address};
  const Result<> admitted = cluster.host(host.address).admit({spec, member}, program);
  if (cluster.stop.stop_requested()) return fail("interrupted");
  if (admitted) return {};
  const Error& error = admitted.error();
  return tl::unexpected(
      Error{fmt::format("cannot start {} on {}: {}", spec.name, host.name, error.message), error.code});
}

// Moves on only from a host that is absent or full: a guest that fails to start would fail anywhere.
Result<> start_primary(const Cluster& cluster, const Spec& spec, ByteView program,
                       const std::vector<HostInfo>& candidates) {
  Result<> outcome;
  for (const HostInfo& host : candidates) {
    outcome = check_room_now(cluster, spec, host);
    if (cluster.stop.stop_requested()) return fail("interrupted");
    if (!outcome) continue;
    outcome = admit_primary(cluster, placed_on(spec, host), program, host);
    if (outcome || outcome.error().code == EHOSTUNREACH || check_room_now(cluster, spec, host)) break;
  }
  return outcome;
}

bool serves(const GatewayInfo& gateway, const Spec& spec) {
  return std::ranges::count(gateway.serving, spec.id) > 0;
}

Result<> await_gateways(const Cluster& cluster, const Spec& spec, bool serving) {
  for (const Time limit = Clock::now() + kGatewayLimit;; CCR_TRY(cluster.pause(kPollInterval))) {
    std::vector<GatewayInfo> lagging = CCR_TRY(cluster.directory->gateways());
    if (serving && lagging.empty()) note("warning: no gateway is running, so clients cannot connect yet");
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

Result<> bring_up(const Cluster& cluster, const Spec& spec, ByteView program,
                  const std::vector<HostInfo>& candidates) {
  CCR_TRY(start_primary(cluster, spec, program, candidates));
  CCR_TRY(await_gateways(cluster, spec, true));
  const WorkloadStatus status = CCR_TRY(await_protected(cluster, spec));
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
    if (!report || report->copies.empty() || !cluster.pause(kPollInterval)) return;
  }
}

Result<> erase(const Cluster& cluster, const Spec& spec) {
  const protocol::Lookup last = CCR_TRY(cluster.directory->lookup(spec.name, spec.id));
  CCR_TRY(cluster.directory->remove(spec));
  const std::set<std::string> holders = addresses_in(last.record);
  const std::vector<std::string> addresses(holders.begin(), holders.end());
  in_parallel(addresses.size(), addresses.size(),
              [&](size_t index) { await_release(cluster, spec, addresses[index]); });
  return await_gateways(cluster, spec, false);
}

}  // namespace

Result<std::vector<HostInfo>> primary_candidates(const std::vector<HostInfo>& hosts, const Spec& spec,
                                                 uint64_t seed) {
  std::vector<HostInfo> candidates;
  Result<> first_problem;
  for (const HostInfo& host :
       CCR_TRY(hosts_for(hosts, {spec, Role::kPrimary, {}, spec.preferred_primary}, seed))) {
    const Result<> room = check_room_for_replicas(hosts, placed_on(spec, host), host);
    if (room) candidates.push_back(host);
    if (first_problem) first_problem = room;
    if (candidates.size() == kMaxCandidates) break;
  }
  if (candidates.empty()) return tl::unexpected(first_problem.error());
  return candidates;
}

Result<> create_workload(const Cluster& cluster, const Blueprint& blueprint) {
  Spec spec = blueprint.spec;
  spec.id = random_id();
  CCR_TRY(check_unused(cluster, spec));
  const std::vector<HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  const std::vector<HostInfo> candidates = CCR_TRY(primary_candidates(hosts, spec, random_id()));
  const Result<> created = bring_up(cluster, spec, blueprint.program.view(), candidates);
  if (created) {
    cluster.log_event(spec.name,
                      fmt::format("created, with {} on port {}", format_size(spec.heap_bytes), spec.port));
    return {};
  }
  const Result<> undone = erase(cluster.uninterruptible(), spec);
  if (undone) return created;
  return fail("{}; run `ccr delete {}`, since cleaning up failed too: {}", created.error().message, spec.name,
              undone.error().message);
}

Result<> delete_workload(const Cluster& cluster, const Spec& spec) {
  CCR_TRY(erase(cluster, spec));
  cluster.log_event(spec.name, "deleted");
  say("{} is deleted", spec.name);
  return {};
}

}  // namespace ccr::cli
