#include "host/starved_primaries.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/hash.h"
#include "control/client.h"

namespace ccr::host {
namespace {

using protocol::Role;

constexpr Duration kFirstLookAfter =
    2500ms;  // the last calm step: hosts that are as short have said so by then
constexpr Duration kLongestLookInterval = 1min;
constexpr Duration kAvoidFor = 10min;  // nothing is stolen from an idle machine, so it would look sound
constexpr Duration kAnswerTime = 300ms;
constexpr size_t kPeersAsked = 3;

}  // namespace

void StarvedPrimaries::step(Time now) {
  watch();
  services_.is_short_of_cpu = !starved_.primaries.empty() || now < avoided_until_;
  if (look(starved_, Cause::kBacklog, now) || look(stolen_from_, Cause::kSteal, now))
    avoided_until_ = now + kAvoidFor;
}

void StarvedPrimaries::watch() {
  auto earlier = std::exchange(watches_, {});
  starved_.primaries.clear();
  stolen_from_.primaries.clear();
  for (const auto& report : requests_.primaries()) {
    control::Starvation& one = watches_[report->member.id] = earlier[report->member.id];
    one.add(*report->primary, services_.steal.lately());
    if (one.lasts()) {
      starved_.primaries.push_back(report->record);
    } else if (one.is_stolen_from() && report->primary->state == control::State::kProtected) {
      stolen_from_.primaries.push_back(report->record);
    }
  }
}

bool StarvedPrimaries::look(Spell& spell, Cause cause, Time now) {
  if (spell.primaries.empty()) {
    spell.calm = now;
    if (cause == Cause::kBacklog) spell.next_look = now + kFirstLookAfter;
    return false;
  }
  if (now < spell.next_look || !services_.options.move_back || services_.is_leaving) return false;

  const protocol::Record& record = spell.primaries[random_id() % spell.primaries.size()];
  const Result<> moved = move(record, cause);
  if (moved) {
    spell.calm = now;
  } else {
    spdlog::log(cause == Cause::kBacklog ? spdlog::level::warn : spdlog::level::info,
                "{}: this host is short of CPU, but it stays: {}", record.spec.name, moved.error().message);
  }
  spell.next_look = now + std::clamp<Duration>((now - spell.calm) / 2, kFirstLookAfter, kLongestLookInterval);
  return moved.has_value();
}

// The standby takes over first, since a resync from here would take CPU from the guest, and might never end.
Result<> StarvedPrimaries::move(const protocol::Record& record, Cause cause) {
  const protocol::Member* standby = record.replica(Role::kStandby);
  if (standby == nullptr) return fail("it has no standby");
  const std::optional<directory::HostInfo> next = if_it_will_do(standby->address, record.spec.id);
  if (!next) return fail("standby {} has no more CPU to spare", standby->host);
  const bool passes_through = !next->has_role(Role::kPrimary);
  // A host for standbys is judged by its cores alone: its mark outlasts a primary that only passed through.
  if (passes_through ? next->primaries > 0
                     : next->short_of_cpu || (cause == Cause::kSteal && next->primaries > 0))
    return fail("standby {} takes no further primary", standby->host);

  const std::vector<directory::HostInfo> hosts = CCR_TRY(services_.directory.hosts(record.spec.rack));
  const auto listed = std::ranges::find(hosts, standby->host, &directory::HostInfo::name);
  if (listed == hosts.end() || listed->draining)
    return fail("standby {} is draining, or in another rack", standby->host);
  if (control::is_shortage_common(hosts)) return fail("many other hosts are as short");
  if (cause == Cause::kSteal &&
      !control::is_stolen_from_alone(services_.steal.lately(), ask_peers(hosts, record.spec.id)))
    return fail("other primaries are not known to fare better");
  // One that keeps up would gain nothing by sharing a host.
  const auto is_better = [&](const directory::HostInfo& host) {
    return (cause == Cause::kBacklog || host.primaries == 0) &&
           if_it_will_do(host.address, record.spec.id).has_value();
  };
  if (passes_through && std::ranges::none_of(control::likely_homes(record, hosts, random_id()), is_better))
    return fail("no host with room has more CPU to spare");

  CCR_TRY(requests_.hand_primary_on(record.spec.id));
  const std::string event = fmt::format("moving the primary to {}: its host is short of CPU", standby->host);
  spdlog::info("{}: {}", record.spec.name, event);
  std::ignore = services_.directory.add_event({record.spec.name, services_.options.name, event});
  return {};
}

std::vector<control::Cores> StarvedPrimaries::ask_peers(std::vector<directory::HostInfo> hosts,
                                                        protocol::WorkloadId workload) {
  std::erase_if(hosts, [&](const directory::HostInfo& host) {
    return host.primaries == 0 || host.name == services_.options.name;
  });
  std::ranges::shuffle(hosts, std::mt19937_64(random_id()));
  hosts.resize(std::min(hosts.size(), kPeersAsked));
  std::vector<control::Cores> peers;
  for (const directory::HostInfo& host : hosts) {
    const Result<control::HostReport> report =
        control::Client(services_.security, host.address).report(workload, kAnswerTime);
    peers.push_back(report ? report->cores : control::Cores{.stolen_share = 1});
  }
  return peers;
}

std::optional<directory::HostInfo> StarvedPrimaries::if_it_will_do(const std::string& address,
                                                                   protocol::WorkloadId workload) {
  const Result<control::HostReport> report =
      control::Client(services_.security, address).report(workload, kAnswerTime);
  if (!report) return std::nullopt;
  const auto will_do =
      report->host.has_role(Role::kPrimary) ? control::has_more_cpu : control::can_pass_through;
  if (!will_do(report->cores, services_.steal.lately())) return std::nullopt;
  return report->host;
}

}  // namespace ccr::host
