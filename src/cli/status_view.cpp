#include "cli/status_view.h"

#include <algorithm>

#include "base/units.h"
#include "cli/await.h"
#include "cli/cpu_flags.h"
#include "cli/settings.h"
#include "cli/terminal.h"
#include "cli/versions.h"
#include "net/address.h"

namespace ccr::cli {
namespace {

using control::PrimaryReport;
using control::State;

constexpr double kNearlyFull = 0.8;  // as in the alert rules
constexpr size_t kLargeFleet = 100;  // workloads
constexpr size_t kMostListed = 20;   // of those

Json name_or_null(const std::string& host) { return host.empty() ? Json() : Json(host); }
std::string or_dash(const std::string& text) { return text.empty() ? "-" : text; }

std::vector<std::string> hosts_of(const auto& named) {
  std::vector<std::string> hosts;
  hosts.reserve(named.size());
  for (const auto& one : named) hosts.push_back(one.host);
  return hosts;
}

// The one that `witness` names comes first.
std::vector<std::string> witnesses_of(const WorkloadStatus& status) {
  std::vector<std::string> hosts = hosts_of(status.record.witnesses());
  std::ranges::partition(hosts, [&](const std::string& host) { return host == status.report.witness; });
  return hosts;
}

std::string format_seconds(double seconds) {
  return format_duration(Duration(static_cast<int64_t>(std::clamp(seconds, 0.0, 1e9) * 1e9)));
}

std::string format_micros(uint64_t micros) {
  return micros > 0 ? format_duration(std::chrono::microseconds(micros)) : "-";
}

std::string describe_waits(const PrimaryReport& report) {
  const control::WaitReport& waits = report.waits;
  return fmt::format(
      "oldest input {}; unread for {}; p99 of the guest {}, of the replicas {}; longest callback {}",
      format_micros(waits.oldest_us), format_micros(waits.unread_us), format_micros(waits.guest.p99_us),
      format_micros(waits.replicas.p99_us), format_micros(report.longest_callback_us));
}

// Only a primary knows more than the record.
std::string describe_lag(const protocol::Member& laggard, const PrimaryReport& report) {
  std::string line = fmt::format("lagging: the {} on {}", name_of(laggard.role), laggard.host);
  for (const control::LagReport& lag : report.lags) {
    if (lag.role != laggard.role || lag.host != laggard.host) continue;
    line += fmt::format(", for {} and by {}: {}", format_micros(lag.age_us), format_size(lag.lacking_bytes),
                        lag.reason);
  }
  return line;
}

std::string describe_archive(const control::ArchiveReport& archive) {
  return fmt::format(
      "archive {}: lag {}{}{}{}{}", archive.url,
      archive.lag_us == control::ArchiveReport::kUnknownLag ? "unknown" : format_micros(archive.lag_us),
      archive.is_late() ? ", past its --max-lag" : "", archive.problem.empty() ? "" : ": ", archive.problem,
      archive.lacks.empty() ? "" : "; it lacks the moments " + archive.lacks);
}

double heap_share(const WorkloadStatus& status) {
  return static_cast<double>(status.report.heap_used_bytes) /
         static_cast<double>(std::max<uint64_t>(status.record.spec.heap_bytes, 1));
}

const char* name_of(Survival survival) {
  return survival == Survival::kRack ? "rack" : survival == Survival::kHost ? "host" : "nothing";
}

bool lacks_room_for_files(const PrimaryReport& report) {
  return static_cast<double>(report.files_used_bytes) >
         kNearlyFull * static_cast<double>(report.files_capacity_bytes);
}

Row workload_row(const WorkloadStatus& status) {
  const PrimaryReport& report = status.report;
  Row row{status.record.spec.name,
          std::string(status.state_name()),
          (status.record.spec.has_address()
               ? net::Address{status.record.spec.ip(), status.record.spec.port}.text()
               : std::to_string(status.record.spec.port)),
          or_dash(status.record.primary.host),
          or_dash(report.standby),
          or_dash(fmt::to_string(fmt::join(witnesses_of(status), ",")))};
  if (status.is(State::kDown)) return row;
  const bool sends = report.wire_bytes_per_second > 0 && report.dirty_bytes_per_second > 0;
  row.insert(
      row.end(),
      {format_micros(report.waits.reply.p99_us), format_micros(report.hold_p99_us),
       fmt::format("{:.0f}%", 100 * report.guest_busy_share),
       report.epochs_per_second > 0 ? format_seconds(1 / report.epochs_per_second) : "-",
       format_byte_rate(report.dirty_bytes_per_second), format_bit_rate(report.wire_bytes_per_second),
       sends ? fmt::format("{:.1f}x", report.dirty_bytes_per_second / report.wire_bytes_per_second) : "-",
       fmt::format("{:.0f}", report.faults_per_second),
       report.heap_used_bytes > 0 ? fmt::format("{:.0f}%", 100 * heap_share(status)) : "-",
       name_of(status.survives)});
  return row;
}

std::vector<std::string> remarks(const WorkloadStatus& status, double unix_now) {
  const PrimaryReport& report = status.report;
  const protocol::CrashNote& crash = status.record.crash;
  std::vector<std::string> lines;
  if (!report.reason.empty())
    lines.push_back(report.reason + cpu_advice(report.reason, "run ccr set " + status.record.spec.name));
  if (status.record.spec.survives_rack && status.is_releasing() && status.survives != Survival::kRack)
    lines.emplace_back("a rack's loss would stop it now: too few of its notaries are up in the others");
  if (!status.awaited.empty()) {
    lines.push_back(fmt::format("waits for {}; if that is in vain, see `ccr recover {} --dry-run`",
                                fmt::join(status.awaited, ", "), status.record.spec.name));
  }
  for (const protocol::Member& laggard : status.record.lagging)
    lines.push_back(describe_lag(laggard, report));
  std::ranges::transform(report.archives, std::back_inserter(lines), describe_archive);
  for (const std::string& line : status.unusable) lines.push_back("kept, but unusable: " + line);
  for (const control::LongWait& wait : report.waits.long_waits) {
    lines.push_back(fmt::format("input has waited {} for the {}: {}", format_micros(wait.longest_us),
                                wait.stage, wait.cause));
  }
  if (!report.waits.long_waits.empty()) lines.push_back(describe_waits(report));
  if (report.resync) lines.push_back(describe_resync(*report.resync));
  if (!report.upgrade.empty() && report.upgrade != report.reason) lines.push_back(report.upgrade);
  if (!report.throttled.empty()) lines.push_back("throttled: " + report.throttled);
  if (report.clients && report.clients->refused + report.clients->rollbacks > 0) {
    lines.push_back(fmt::format(
        "its address has refused {} clients for want of room, and reset {} that had seen later output",
        report.clients->refused, report.clients->rollbacks));
  }
  lines.insert(lines.end(), status.unserved.begin(), status.unserved.end());
  if (heap_share(status) > kNearlyFull) {
    lines.push_back(fmt::format("the heap is nearly full, with {} of {} in use: see `ccr resize`",
                                format_size(report.heap_used_bytes),
                                format_size(status.record.spec.heap_bytes)));
  }
  if (lacks_room_for_files(report)) {
    lines.push_back(
        fmt::format("its files take {} of their {}: see `ccr cp --follow --trim`, or `ccr resize`",
                    format_size(report.files_used_bytes), format_size(report.files_capacity_bytes)));
  }
  if (report.failed_allocations > 0)
    lines.push_back(fmt::format("allocations that found no room: {}", report.failed_allocations));
  if (crash.count > 0) lines.push_back(fmt::format("guest crash {}: {}", crash.count, crash.reason));
  if (const auto& failover = report.last_failover) {
    lines.push_back(fmt::format("last failover {} ago: {}",
                                format_seconds(std::ceil(unix_now - failover->unix_time)), failover->cause));
  }
  return lines;
}

std::string summary(const std::vector<WorkloadStatus>& workloads) {
  std::vector<std::string> counts;
  for (const std::string_view state : {"down", "unknown", "holding", "unprotected", "protected"}) {
    const auto count = std::ranges::count(workloads, state, &WorkloadStatus::state_name);
    if (count > 0) counts.push_back(fmt::format("{} {}", count, state));
  }
  const auto is_unserved = [](const WorkloadStatus& status) { return !status.unserved.empty(); };
  if (const auto count = std::ranges::count_if(workloads, is_unserved); count > 0)
    counts.push_back(fmt::format("{} with clients that are not served", count));
  if (const auto count = std::ranges::count_if(workloads, &WorkloadStatus::shares_disk); count > 0)
    counts.push_back(fmt::format("{} with both witnesses on one disk", count));
  return fmt::to_string(fmt::join(counts, ", "));
}

Row host_row(const HostStatus& status) {
  const directory::HostInfo& host = status.info;
  const char* state = !status.problem.empty() ? "silent" : host.draining ? "draining" : "up";
  Row row{host.name, state, host.address, or_dash(host.rack)};
  if (!status.problem.empty()) return row;
  for (const auto role : {protocol::Role::kPrimary, protocol::Role::kStandby, protocol::Role::kWitness}) {
    row.push_back(host.has_role(role) || host.copies(role) > 0 ? std::to_string(host.copies(role)) : "-");
  }
  std::string link = format_bit_rate(static_cast<double>(host.uplink_used));
  if (host.uplink_capacity > 0) link += " of " + format_bit_rate(static_cast<double>(host.uplink_capacity));
  row.insert(row.end(), {format_size(host.memory_used) + " of " + format_size(host.memory_capacity),
                         format_size(host.disk_used) + " of " + format_size(host.disk_capacity), link,
                         std::to_string(host.resyncs), version_of(host)});
  return row;
}

// `remarks[i]` go under row i + 1, since the first row is the heading.
std::string table(const std::vector<Row>& rows, const std::vector<std::vector<std::string>>& remarks) {
  const std::vector<std::string> lines = align(rows);
  std::string text = lines[0] + "\n";
  for (size_t index = 0; index < remarks.size(); ++index) {
    text += lines[index + 1] + "\n";
    for (const std::string& remark : remarks[index]) text += "    " + one_line(remark) + "\n";
  }
  return text;
}

std::string racks_text(const std::vector<RackStatus>& racks) {
  if (racks.empty()) return "";
  std::vector<Row> rows{{"RACK", "HOSTS", "WORKLOADS", "DOWN", "HOLDING", "UNPROTECTED", "SURVIVE-RACK",
                         "ROOM FOR THE DEATH OF"}};
  const auto hosts = [](size_t count, const char* role) {
    return fmt::format("{} {} host{}", count, role, count == 1 ? "" : "s");
  };
  for (const RackStatus& rack : racks) {
    Row& row = rows.emplace_back(1, or_dash(rack.name));
    for (const size_t count : {rack.hosts, rack.workloads, rack.states.at("down") + rack.states.at("unknown"),
                               rack.states.at("holding"), rack.states.at("unprotected"), rack.surviving_rack})
      row.push_back(std::to_string(count));
    row.push_back(rack.workloads == 0
                      ? "-"
                      : hosts(rack.primary_deaths, "primary") + ", " + hosts(rack.standby_deaths, "standby"));
  }
  return fmt::format("{}\n\n", fmt::join(align(rows), "\n"));
}

bool is_well(const WorkloadStatus& status) {
  return status.is(State::kProtected) && status.report.waits.long_waits.empty() &&
         !lacks_room_for_files(status.report) &&
         std::ranges::none_of(status.report.archives, &control::ArchiveReport::is_late);
}

bool is_in_trouble(const WorkloadStatus& status) {
  return !is_well(status) || !status.unserved.empty() || !status.report.throttled.empty() ||
         (status.record.spec.survives_rack && status.survives != Survival::kRack);
}

std::string gateways_text(const std::vector<directory::GatewayInfo>& gateways) {
  if (gateways.empty()) return "No gateway is running.\n";
  std::vector<Row> rows{{"GATEWAY", "ADDRESS", "PORTS", "STATE", "RACK", "VERSION"}};
  std::vector<std::vector<std::string>> failures;
  for (const directory::GatewayInfo& gateway : gateways) {
    rows.push_back({gateway.name, gateway.address, std::to_string(gateway.serving.size()),
                    gateway.draining ? "draining" : "up", or_dash(gateway.rack), version_of(gateway)});
    failures.emplace_back();
    for (const auto& failure : gateway.failures) failures.back().push_back(failure.reason);
  }
  return table(rows, failures);
}

ClusterVersion cluster_version_of(const std::vector<HostStatus>& hosts,
                                  const std::vector<directory::GatewayInfo>& gateways) {
  std::vector<directory::HostInfo> listed(hosts.size());
  std::ranges::transform(hosts, listed.begin(), &HostStatus::info);
  return cluster_version(listed, gateways);
}

std::string version_text(const ClusterVersion& cluster) {
  if (cluster.version.empty()) return "";
  return fmt::format("\nThe cluster's version is {}{}{}.\n", cluster.version,
                     cluster.held_back_by.empty() ? "" : ", held back by ",
                     fmt::join(cluster.held_back_by, ", "));
}

}  // namespace

std::vector<std::string> find_gateway_faults(const WorkloadStatus& status,
                                             const std::vector<directory::GatewayInfo>& gateways) {
  if (status.is(State::kDown) || status.record.spec.has_address()) return {};
  const protocol::Spec& spec = status.record.spec;
  std::vector<std::string> faults;
  size_t running = 0;
  size_t drained = 0;
  for (const directory::GatewayInfo& gateway : gateways) {
    if (!gateway.is_meant_for(spec)) continue;
    ++running;
    drained += gateway.draining ? 1 : 0;
    const auto failure = std::ranges::find(gateway.failures, spec.id, &directory::PortFailure::workload);
    if (failure != gateway.failures.end())
      faults.push_back(fmt::format("gateway {}: {}", gateway.name, failure->reason));
  }
  if (running > 0 && drained == running)
    faults.emplace_back("every gateway is drained, so no client can connect");
  if (status.is_releasing() && status.report.gateways == 0)
    faults.emplace_back(running > 0 ? "no gateway is connected"
                                    : "no gateway is connected, or running for it");
  return faults;
}

Json workloads_json(const std::vector<WorkloadStatus>& workloads) {
  Json list = Json::array();
  for (const WorkloadStatus& status : workloads) {
    const auto& [record, report, epoch, unusable, is_unknown, awaited, unserved, shares_disk, survives] =
        status;
    Json entry = report;
    entry.update({{"name", record.spec.name},
                  {"state", status.state_name()},
                  {"rack", name_or_null(record.spec.rack)},
                  {"survives", name_of(survives)},
                  {"address", name_or_null(record.spec.address)},
                  {"port", record.spec.port},
                  {"ports", record.spec.ports()},
                  {"connect", record.spec.destinations},
                  {"program",
                   {{"name", record.spec.argv.empty() ? "" : record.spec.argv[0]},
                    {"hash", record.spec.program_hash}}},
                  {"publish", record.spec.publications},
                  {"memory_bytes", record.spec.heap_bytes},
                  {"settings", settings_json(record.spec)},
                  {"term", record.term},
                  {"epoch", epoch},
                  {"primary", name_or_null(record.primary.host)},
                  {"standby", name_or_null(report.standby)},
                  {"witness", name_or_null(report.witness)},
                  {"witnesses", witnesses_of(status)},
                  {"lagging", hosts_of(record.lagging)},
                  {"notaries", hosts_of(record.notaries)},
                  {"awaited", awaited},
                  {"unserved", unserved},
                  {"shares_disk", shares_disk},
                  {"unusable", unusable},
                  {"crash", nullptr}});
    if (record.crash.count > 0)
      entry["crash"] = {{"count", record.crash.count}, {"reason", record.crash.reason}};
    list.push_back(std::move(entry));
  }
  return list;
}

Json racks_json(const std::vector<RackStatus>& racks) {
  Json list = Json::array();
  for (const RackStatus& rack : racks) {
    list.push_back({{"name", name_or_null(rack.name)},
                    {"hosts", rack.hosts},
                    {"workloads", rack.workloads},
                    {"states", rack.states},
                    {"survive_rack", rack.surviving_rack},
                    {"room_for_primary_deaths", rack.primary_deaths},
                    {"room_for_standby_deaths", rack.standby_deaths}});
  }
  return list;
}

std::string workloads_text(std::vector<WorkloadStatus> workloads, double unix_now,
                           const std::vector<RackStatus>& racks, bool lists_all) {
  if (workloads.empty()) return "No workloads. `ccr create` starts one.\n";
  const std::string sums = racks_text(racks) + summary(workloads) + "\n";
  const bool is_brief = !lists_all && racks.size() > 1 && workloads.size() > kLargeFleet;
  if (is_brief) std::erase_if(workloads, std::not_fn(is_in_trouble));
  std::ranges::sort(workloads, {}, [](const WorkloadStatus& status) {
    return std::tuple(status.report.state, status.unserved.empty(), status.report.waits.long_waits.empty(),
                      status.report.throttled.empty(), std::string_view(status.record.spec.name));
  });
  std::string left_out;
  if (is_brief) {
    const size_t more = workloads.size() - std::min(workloads.size(), kMostListed);
    workloads.resize(workloads.size() - more);
    left_out = fmt::format("{}; --rack or --all lists every workload.\n\n",
                           more > 0            ? fmt::format("{} more are in trouble", more)
                           : workloads.empty() ? "All are well"
                                               : "The others are well");
    if (workloads.empty()) return left_out + sums;
  }
  std::vector<Row> rows{{"NAME", "STATE", "PORT", "PRIMARY", "STANDBY", "WITNESSES", "REPLY-P99", "HOLD-P99",
                         "BUSY", "EPOCH", "DIRTY", "LINK", "RATIO", "FAULTS/S", "HEAP", "SURVIVES"}};
  std::vector<std::vector<std::string>> all_remarks;
  for (const WorkloadStatus& status : workloads) {
    rows.push_back(workload_row(status));
    all_remarks.push_back(remarks(status, unix_now));
  }
  return table(rows, all_remarks) + "\n" + left_out + sums;
}

Json daemons_json(const std::vector<HostStatus>& hosts, std::vector<directory::GatewayInfo> gateways) {
  Json list = Json::array();
  for (const HostStatus& host : hosts) {
    list.push_back(host.info);
    list.back().update(
        {{"problem", host.problem}, {"unusable", host.unusable}, {"version", version_of(host.info)}});
  }
  for (directory::GatewayInfo& gateway : gateways) gateway.version = version_of(gateway);
  const ClusterVersion cluster = cluster_version_of(hosts, gateways);
  return {{"hosts", list},
          {"gateways", gateways},
          {"cluster_version", cluster.version},
          {"held_back_by", cluster.held_back_by}};
}

std::string hosts_text(std::vector<HostStatus> hosts, const std::vector<directory::GatewayInfo>& gateways) {
  if (hosts.empty()) return "No host is running.\n" + gateways_text(gateways);
  std::ranges::sort(hosts, {}, [](const HostStatus& host) {
    return std::tuple(host.problem.empty(), !host.info.draining, host.info.name);
  });
  std::vector<Row> rows{{"HOST", "STATE", "ADDRESS", "RACK", "PRIMARIES", "STANDBYS", "WITNESSES", "MEMORY",
                         "DISK", "LINK", "RESYNCS", "VERSION"}};
  std::vector<std::vector<std::string>> problems;
  for (const HostStatus& host : hosts) {
    rows.push_back(host_row(host));
    problems.emplace_back(host.problem.empty() ? 0 : 1, host.problem);
    if (host.info.short_of_cpu) problems.back().emplace_back("a primary has lately been short of CPU here");
    for (const std::string& line : host.unusable) problems.back().push_back("kept, but unusable: " + line);
  }
  return table(rows, problems) + "\n" + gateways_text(gateways) +
         version_text(cluster_version_of(hosts, gateways));
}

int monitoring_code(const std::vector<WorkloadStatus>& workloads) {
  int code = 0;
  for (const WorkloadStatus& status : workloads) {
    if (status.is_unknown) continue;
    if (!status.unserved.empty()) return 2;
    code = std::max(code, is_well(status) ? 0 : status.is_releasing() ? 1 : 2);
  }
  return code < 2 && std::ranges::any_of(workloads, &WorkloadStatus::is_unknown) ? kUnknown : code;
}

}  // namespace ccr::cli
