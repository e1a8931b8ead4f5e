#include "host/housekeeping.h"

#include "copy/crash_report.h"
#include "host/known_disks.h"
#include "host/log_relay.h"
#include "host/stopgaps.h"
#include "notary/roster.h"

namespace ccr::host {
namespace {

using enum Chores::Thread;

constexpr Duration kLogTestInterval = 2s;
constexpr Duration kInputSweepInterval = 5s;  // it asks etcd about each workload that has crashed here

std::vector<Chores::Handle> add_all(Chores& chores, std::initializer_list<Chores::Chore> all) {
  std::vector<Chores::Handle> handles;
  for (const Chores::Chore& chore : all) handles.push_back(chores.add(chore));
  return handles;
}

void scrub_programs(Services& services, Copies& copies) {
  std::vector<protocol::Spec> in_use;
  for (const CopyRef& copy : copies.list()) in_use.push_back(copy.spec());
  services.programs.scrub(in_use);
}

bool has_standby(Copies& copies) {
  return std::ranges::any_of(
      copies.list(), [](const CopyRef& copy) { return copy.member().role == protocol::Role::kStandby; });
}

}  // namespace

std::vector<Chores::Handle> keep_services(Services& services, Copies& copies) {
  const auto notice_stops = [&, last = Clock::now()](const auto&) mutable {
    const Time now = Clock::now();
    services.stops.on_run(std::exchange(last, now), now);
  };
  notary::Roster& roster = services.notaries.roster();
  return add_all(services.chores, {{.step = notice_stops, .thread = kNone},
                                   log_relay(services, copies),
                                   {net::Security::kFollowInterval,
                                    [check = services.security.file_follower()](const auto&) { check(); }},
                                   keep_known_disks(services.data, roster),
                                   {.step = [&](const auto& stop) { services.pollers.watch_cores(stop); },
                                    .is_wanted = [&] { return services.pollers.wants_watching(); },
                                    .thread = kOwn},
                                   {.step = [&](const auto& stop) { services.scrubber.run(stop); },
                                    .is_wanted = [&] { return services.scrubber.is_due(); },
                                    .thread = kOwn}});
}

std::vector<Chores::Handle> keep_company(Services& services, Chores::Chore meeting) {
  notary::Roster& roster = services.notaries.roster();
  return add_all(services.chores, {{.step = [&](const auto&) { roster.refresh_if_due(); },
                                    .is_wanted = [&] { return roster.is_wanted(); }},
                                   {.step = [&](const auto& stop) { services.clock->step(stop); },
                                    .is_wanted = [&] { return services.clock->is_due(); }},
                                   std::move(meeting)});
}

std::vector<Chores::Handle> keep_disk(Services& services, Copies& copies) {
  return add_all(services.chores,
                 {{Custody::kWatchInterval, [&](const auto&) { services.custody.watch(); },
                   [&] { return services.custody.needs_watch(); }},
                  stopgap_care(services, copies),
                  {LogCustody::kTendInterval, [&](const auto&) { services.log_custody.tend(copies); },
                   [&] { return !services.stopgaps.workloads().empty(); }},
                  {kLogTestInterval, [&](const auto&) { services.disk_probe.start(); },
                   [&] { return has_standby(copies) || services.cannot_log_from.load() != Time::max(); }},
                  {kInputSweepInterval, [&](const auto&) { copy::remove_unwanted_inputs(services); }},
                  {1s, [&](const auto&) { scrub_programs(services, copies); }}});
}

}  // namespace ccr::host
