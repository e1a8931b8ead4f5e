#include "host/starved_primaries.h"

#include <spdlog/spdlog.h>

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

}  // namespace

void StarvedPrimaries::step(Time now) {
  const std::vector<protocol::Record> starved = find_starved();
  services_.is_short_of_cpu = !starved.empty() || now < avoided_until_;
  if (starved.empty()) {
    calm_ = now;
    next_look_ = now + kFirstLookAfter;
  }
  if (now < next_look_ || !services_.options.move_back || services_.is_leaving) return;

  const protocol::Record& record = starved[random_id() % starved.size()];
  if (const Result<> moved = move(record)) {
    calm_ = now;
    avoided_until_ = now + kAvoidFor;
  } else {
    spdlog::warn("{}: this host is short of CPU, but it stays: {}", record.spec.name, moved.error().message);
  }
  next_look_ = now + std::clamp<Duration>((now - calm_) / 2, kFirstLookAfter, kLongestLookInterval);
}

std::vector<protocol::Record> StarvedPrimaries::find_starved() {
  auto earlier = std::exchange(watches_, {});
  std::vector<protocol::Record> starved;
  for (const auto& report : requests_.primaries()) {
    control::Starvation& watch = watches_[report->member.id] = earlier[report->member.id];
    watch.add(*report->primary, services_.steal.lately());
    if (watch.lasts()) starved.push_back(report->record);
  }
  return starved;
}

// The standby takes over first, since a resync from here would take CPU from the guest, and might never end.
Result<> StarvedPrimaries::move(const protocol::Record& record) {
  const protocol::Member* standby = record.replica(Role::kStandby);
  if (standby == nullptr) return fail("it has no standby");
  const std::optional<directory::HostInfo> next = if_it_will_do(standby->address, record.spec.id);
  if (!next) return fail("standby {} has no more CPU to spare", standby->host);
  const bool passes_through = !next->has_role(Role::kPrimary);
  if (next->short_of_cpu || (passes_through && next->primaries > 0))
    return fail("standby {} takes no further primary", standby->host);

  const std::vector<directory::HostInfo> hosts = CCR_TRY(services_.directory.hosts(record.spec.rack));
  const auto listed = std::ranges::find(hosts, standby->host, &directory::HostInfo::name);
  if (listed == hosts.end() || listed->draining)
    return fail("standby {} is draining, or in another rack", standby->host);
  if (control::is_shortage_common(hosts)) return fail("many other hosts are as short");
  const auto is_better = [&](const directory::HostInfo& host) {
    return if_it_will_do(host.address, record.spec.id).has_value();
  };
  if (passes_through && std::ranges::none_of(control::likely_homes(record, hosts, random_id()), is_better))
    return fail("no host with room has more CPU to spare");

  CCR_TRY(requests_.hand_primary_on(record.spec.id));
  const std::string event = fmt::format("moving the primary to {}: its host is short of CPU", standby->host);
  spdlog::info("{}: {}", record.spec.name, event);
  std::ignore = services_.directory.add_event({record.spec.name, services_.options.name, event});
  return {};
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
