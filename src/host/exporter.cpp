#include "host/exporter.h"

#include <algorithm>

namespace ccr::host {
namespace {

using protocol::Role;

void add_host(metrics::Page& page, const directory::HostInfo& host) {
  page.add("host_info", "Always 1", 1, {{"rack", host.rack}, {"address", host.address}});
  page.add("host_memory_used_bytes", "Reserved by primaries and standbys; with --overcommit, resident",
           host.memory_used);
  page.add("host_memory_capacity_bytes", "--memory, or the machine's", host.memory_capacity);
  page.add("host_disk_used_bytes", "Taken by witnesses", host.disk_used);
  page.add("host_disk_capacity_bytes", "That plus the free space, up to --disk", host.disk_capacity);
  page.add("host_link_used_bytes_per_second", "Received by replicas", host.uplink_used);
  page.add("host_link_capacity_bytes_per_second", "--uplink, or 0", host.uplink_capacity);
  page.add("host_resyncs", "Copies here that are being filled", host.resyncs);
  for (const Role role : {Role::kPrimary, Role::kStandby, Role::kWitness}) {
    page.add("host_copies", "Copies here", host.copies(role), {{"role", std::string(name_of(role))}});
  }
}

void add_primary(metrics::Page& page, const control::CopyReport& copy) {
  const auto add = [&](std::string_view name, std::string_view help, double value) {
    page.add(fmt::format("primary_{}", name), help, value, {{"workload", copy.record.spec.name}});
  };
  const control::PrimaryReport& report = *copy.primary;
  const control::ResyncReport resync = report.resync.value_or(control::ResyncReport{});
  add("state", "1 holding, 2 unprotected, 3 protected", static_cast<double>(report.state));
  add("term", "The term in which it runs", copy.term);
  add("epochs_total", "Epochs closed in the workload's life", copy.epoch);
  add("dirty_bytes_total", "Distinct pages written in each 25 ms window, times 4096", report.dirty_bytes);
  add("standby_bytes_total", "Sent to the standby", report.wire_bytes);
  add("witness_bytes_total", "Sent to the witness", report.witness_bytes);
  add("hold_p99_seconds", "How long recent replies waited for the replicas", report.hold_p99_us / 1e6);
  add("pause_p99_seconds", "How long the guest stopped to close recent epochs",
      report.guest_pause_p99_us / 1e6);
  add("throttled", "1 if the guest is being slowed", !report.throttled.empty());
  add("resync_remaining_bytes", "Still to copy to a new replica",
      resync.total_bytes - std::min(resync.done_bytes, resync.total_bytes));
  add("gateways", "Gateways connected", report.gateways);
  add("loop_stalls_total", "Slow turns of its loop", report.loop_stalls);
  add("guest_crashes_total", "Crashes in the workload's life", copy.record.crash.count);
}

}  // namespace

metrics::Page metrics_page(const control::HostReport& report, bool registered) {
  metrics::Page page(metrics::Labels{{"host", report.host.name}});
  page.add_registered(registered);
  add_host(page, report.host);
  page.add("host_stuck_copies", "Copies whose thread does not answer", report.stuck.size());
  for (const control::StuckCopy& copy : report.stuck) page.add_known_workload(copy.workload, 0);

  // A host may have several copies of one workload, and the last one added counts.
  const auto term_seen = [](const control::CopyReport& copy) {
    return std::max(copy.term, copy.record.term);
  };
  std::vector<control::CopyReport> copies = report.copies;
  std::ranges::sort(copies, {}, term_seen);
  for (const control::CopyReport& copy : copies) {
    page.add_known_workload(copy.record.spec.name, term_seen(copy));
    if (copy.primary) add_primary(page, copy);
  }
  return page;
}

Result<> check_health(const control::HostReport& report) {
  if (report.stuck.empty()) return {};
  return fail("the copy of {} is stuck", report.stuck.front().workload);
}

}  // namespace ccr::host
