#include "cli/vacancy.h"

#include "base/units.h"
#include "cli/archive_wait.h"
#include "cli/survey.h"
#include "control/ranking.h"
#include "protocol/record/notary_panel.h"

namespace ccr::cli {
namespace {

using directory::HostInfo;
using protocol::Record;
using protocol::Role;

constexpr Duration kReportLimit = 2s;
constexpr size_t kMostNamesShown = 5;

// Whether that workload may still need a copy on the host.
Result<Remains> judge_copy(const Cluster& cluster, const protocol::Spec& spec, const std::string& host,
                           Protection protection) {
  if (CCR_TRY(cluster.directory->is_deleted(spec.id))) return Remains{};
  const Result<WorkloadStatus> status = status_of(cluster, spec);
  if (!status) return fail("it holds a copy of {}, and {}", spec.name, status.error().message);
  const control::PrimaryReport& report = status->report;
  if (!copies_on(status->record, host).empty() || (report.resync && report.resync->host == host))
    return Remains{fmt::format("a copy of {} is arriving there", spec.name)};
  if (status->is(control::State::kProtected) || report.in_sync) return Remains{};
  if (protection == Protection::kMayLackStandby && lacks_only_standby(*status)) return Remains{};
  return Remains{fmt::format("it holds a copy of {}, which is {}", spec.name, name_of(report.state)),
                 !report.resync};
}

bool has_seat(const Record& record, const std::string& host) {
  return std::ranges::count(record.notaries, host, &protocol::Notary::host) > 0;
}

bool will_sign(const HostInfo& host) {
  return !host.draining && !host.notary_problem && host.record_format >= directory::kNotarisedFormat;
}

// Only a primary replaces or drops a notary. Otherwise the others must do, also for a failover.
Remains judge_notary(const Cluster& cluster, const Record& record, const std::vector<HostInfo>& hosts,
                     const std::string& host) {
  if (!has_seat(record, host)) return {};
  if (can_give_up_seat(record, hosts, host)) {
    const Result<WorkloadStatus> status = status_of(cluster, record.spec);
    if (record.is_suspended() || (status && status->is_releasing()))
      return {"it is a notary of " + record.spec.name, true};
  }
  protocol::Tally others(record.notaries);
  for (const HostInfo& other : hosts) {
    if (will_sign(other) && other.name != record.primary.host) others.add(other.disk, other.boot);
  }
  if (others.is_quorum()) return {};
  return {fmt::format("{} has too few other notaries; add a host with `--roles notary`", record.spec.name),
          true};
}

// A primary leaves for its standby, which must then be replaced.
control::Need need_after(const Record& record, const protocol::Member& leaving) {
  const protocol::Member* far = record.replica(Role::kWitness);
  control::Need need =
      control::need_for(record, leaving.role == Role::kWitness ? Role::kWitness : Role::kStandby);
  if (leaving.role == Role::kWitness && far != nullptr && far->id != leaving.id &&
      far->host != record.primary.host) {
    need.avoid = {far->host};
    need.any_disk_with = record.spec.image_bytes;
  }
  need.avoid.push_back(leaving.host);
  return need;
}

// The copies of one role that have nowhere to go.
struct Lack {
  std::string obstacles;  // to the first
  std::vector<std::string> workloads{};
  uint64_t bytes = 0;

  std::string describe(Role role) const {
    const size_t shown = std::min(workloads.size(), kMostNamesShown);
    return fmt::format(
        "no other host has room for a {0} of {1}{2} ({3}): add a {0} host with {4} of {5} free",
        name_of(role), fmt::join(std::span(workloads).first(shown), ", "),
        shown < workloads.size() ? fmt::format(" and {} more", workloads.size() - shown) : "", obstacles,
        format_size(bytes), role == Role::kStandby ? "memory" : "disk");
  }
};

}  // namespace

std::vector<protocol::Member> copies_on(const Record& record, const std::string& host) {
  std::vector<protocol::Member> copies = record.members();
  if (record.bridge) copies.push_back(record.bridge->log);
  std::erase_if(copies, [&](const protocol::Member& copy) { return copy.host != host; });
  std::ranges::sort(copies, {}, &protocol::Member::role);
  return copies;
}

bool can_give_up_seat(const Record& record, const std::vector<HostInfo>& hosts, const std::string& host) {
  const auto is_spare = [&](const HostInfo& other) {
    return will_sign(other) && !has_seat(record, other.name);
  };
  return has_seat(record, host) &&
         (record.notaries.size() > protocol::kFewestNotaries || std::ranges::any_of(hosts, is_spare));
}

Result<> check_room(std::vector<HostInfo> hosts, std::vector<Record> records, const std::string& host,
                    Protection protection) {
  std::ranges::sort(records, std::greater(), [](const Record& record) { return record.spec.heap_bytes; });
  std::map<Role, Lack> lacks;
  for (const Record& record : records) {
    for (const protocol::Member& leaving : copies_on(record, host)) {
      const control::Need need = need_after(record, leaving);
      const control::Ranking ranking = control::rank_hosts(hosts, need, 0);
      if (ranking.hosts.empty()) {
        Lack& lack = lacks.try_emplace(need.role, ranking.obstacles).first->second;
        lack.workloads.push_back(record.spec.name);
        lack.bytes += need.role == Role::kStandby ? record.spec.heap_bytes : record.spec.image_bytes;
        continue;
      }
      HostInfo& target = *std::ranges::find(hosts, ranking.hosts[0].name, &HostInfo::name);
      if (need.role == Role::kStandby && !target.overcommit) target.memory_used += record.spec.heap_bytes;
    }
  }
  if (lacks.contains(Role::kWitness)) return fail("{}", lacks.at(Role::kWitness).describe(Role::kWitness));
  if (lacks.empty() || protection == Protection::kMayLackStandby) return {};
  return fail("{}, or go on without {} by --unprotected", lacks.at(Role::kStandby).describe(Role::kStandby),
              lacks.at(Role::kStandby).workloads.size() == 1 ? "that standby" : "those standbys");
}

bool lacks_only_standby(const WorkloadStatus& status) {
  return status.is_releasing() && !status.report.resync && status.record.any_standby() == nullptr &&
         status.record.witnesses().size() == 2;
}

Result<Remains> find_remains(const Cluster& cluster, const std::string& host, Protection protection) {
  const std::vector<HostInfo> all_hosts = CCR_TRY(cluster.directory->hosts());
  std::vector<HostInfo> hosts = all_hosts;
  std::erase_if(hosts, [&](const HostInfo& one) { return one.name != host; });
  Reports reports = ask_hosts(cluster, addresses_of(hosts), kReportLimit);
  for (const auto& [address, problem] : CCR_TRY(outwait_silent_hosts(cluster, reports)))
    return fail("{}", problem);
  if (reports.empty() || !reports.begin()->second) return Remains{};  // it has stopped already

  const control::HostReport& report = *reports.begin()->second;
  const directory::Listing listing = CCR_TRY(cluster.directory->list_each());
  std::vector<protocol::Spec> held;
  for (const control::CopyReport& copy : report.copies) {
    if (const auto* record = listing.find_unreadable(copy.record.spec.name))
      return fail("the {} of {} cannot move: {}", name_of(copy.member.role), record->name,
                  record->describe());
    held.push_back(copy.record.spec);
  }
  for (const control::UnusableCopy& copy : report.unusable) {
    if (copy.record && copy.id != 0) held.push_back(copy.record->spec);
  }
  if (!report.stuck.empty()) return Remains{"its copy of " + report.stuck[0].workload + " is stuck", true};
  if (report.host.primaries + report.host.standbys + report.host.witnesses > report.copies.size())
    return Remains{"a workload is starting there"};
  if (report.host.resyncs > 0) return Remains{"a copy is arriving there"};
  for (const protocol::Spec& spec : held) {
    if (Remains remains = CCR_TRY(judge_copy(cluster, spec, host, protection)); !remains.awaited.empty())
      return remains;
  }
  for (const protocol::Lookup& stored : listing.readable) {
    if (Remains remains = judge_notary(cluster, stored.record, all_hosts, host); !remains.awaited.empty())
      return remains;
  }
  const Time emptied = Clock::now();
  for (const control::CopyReport& copy : report.copies) {
    if (copy.member.role == Role::kWitness && !copy.record.archives.empty())
      CCR_TRY(await_archives(cluster, copy.record.spec, emptied));
  }
  return Remains{.has_spares = !report.copies.empty()};
}

}  // namespace ccr::cli
