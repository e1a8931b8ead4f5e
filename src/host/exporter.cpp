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
  page.add("host_notary_failing", "1 if its disk does not let it sign records",
           host.notary_problem.has_value());
  for (const Role role : {Role::kPrimary, Role::kStandby, Role::kWitness}) {
    page.add("host_copies", "Copies here", host.copies(role), {{"role", std::string(name_of(role))}});
  }
}

void add_waits(metrics::Page& page, const std::string& workload, const control::WaitReport& waits) {
  const auto add = [&](std::string_view name, std::string_view help, double value, std::string_view stage) {
    page.add(fmt::format("primary_{}", name), help, value,
             {{"workload", workload}, {"stage", std::string(stage)}});
  };
  const auto add_median = [&](std::string_view stage, uint64_t micros) {
    add("wait_p50_seconds", "How long recent input waited at that stage", micros / 1e6, stage);
  };
  add_median("network", waits.network_p50_us);
  for (const auto& [stage, quantiles] : {std::pair("all", waits.reply), std::pair("guest", waits.guest),
                                         std::pair("replicas", waits.replicas)}) {
    add_median(stage, quantiles.p50_us);
    add("wait_p99_seconds", "How long the slowest recent input waited at that stage", quantiles.p99_us / 1e6,
        stage);
  }
  for (const control::AckReport& ack : waits.acks) {
    const metrics::Labels labels{
        {"workload", workload}, {"replica", ack.host}, {"role", std::string(name_of(ack.role))}};
    page.add("primary_ack_p50_seconds", "How long that replica lately took to acknowledge",
             ack.time.p50_us / 1e6, labels);
    page.add("primary_ack_p99_seconds", "How long its slowest recent acknowledgements took",
             ack.time.p99_us / 1e6, labels);
  }
  for (const auto& [stage, count] : waits.long_wait_counts) {
    const auto wait = std::ranges::find(waits.long_waits, stage, &control::LongWait::stage);
    add("long_wait_seconds", "The longest wait of a spell of over a second, until 10 s after it; or 0",
        wait == waits.long_waits.end() ? 0 : wait->longest_us / 1e6, stage);
    add("long_waits_total", "Spells in which input waited over a second", count, stage);
  }
}

void add_lags(metrics::Page& page, const protocol::Record& record, std::vector<control::LagReport> lags) {
  for (const protocol::Member& replica : record.replicas)
    lags.push_back({.role = replica.role, .host = replica.host, .reason = "in sync"});
  for (const control::LagReport& lag : lags) {
    metrics::Labels labels{
        {"workload", record.spec.name}, {"replica", lag.host}, {"role", std::string(name_of(lag.role))}};
    page.add("primary_lag_bytes", "Of the entries that a replica lacks; 0 while it is in sync",
             lag.lacking_bytes, labels);
    labels["reason"] = lag.reason;
    page.add("primary_lag_seconds", "For how long a replica has lagged, and why", lag.age_us / 1e6, labels);
  }
}

void add_clients(metrics::Page& page, const std::string& workload, const control::ClientsReport& clients) {
  const auto add = [&](std::string_view name, std::string_view help, double value) {
    page.add(fmt::format("address_{}", name), help, value, {{"workload", workload}});
  };
  add("connections", "Clients connected, and the guest's dials", clients.connections);
  add("held_bytes", "Input that the guest has left, and slow peers' output, which every copy keeps",
      clients.held_bytes);
  add("unsent_bytes", "Output that waits for clients to read", clients.unsent_bytes);
  add("accepted_total", "Clients accepted", clients.accepted);
  add("refused_total", "Clients refused for want of room", clients.refused);
  add("challenged_total", "SYNs challenged in a flood", clients.challenged);
  add("dropped_total", "Clients reset for not reading or not answering", clients.dropped);
  add("rollbacks_total", "Clients reset since they had seen output that this copy lacks", clients.rollbacks);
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
  add("faults_total", "Stores that page protection had to catch", report.faults);
  add("standby_bytes_total", "Sent to the standby", report.wire_bytes);
  add("witness_bytes_total", "Sent to witnesses on other hosts", report.witness_bytes);
  add("witnesses", "Witnesses in sync, of the two that it should have", copy.record.witnesses().size());
  add("lagging_replicas", "Replicas that no reply waits for, until they have caught up",
      copy.record.lagging.size());
  add("lags_total", "Times that a replica began to lag", report.lag_count);
  add_lags(page, copy.record, report.lags);
  for (const control::ArchiveReport& archive : report.archives) {
    page.add("primary_archive_lag_seconds",
             "All that was released longer ago can be restored from that archive", archive.lag_us / 1e6,
             {{"workload", copy.record.spec.name}, {"url", archive.url}});
  }
  add("late_archives", "Archives that lag by more than their --max-lag",
      std::ranges::count_if(report.archives, &control::ArchiveReport::is_late));
  add("notaries", "Hosts that keep its record; 0 until an old workload is opened",
      copy.record.notaries.size());
  add("hold_p99_seconds", "How long recent replies waited for the replicas", report.hold_p99_us / 1e6);
  add("pause_p99_seconds", "How long the guest stopped to close recent epochs",
      report.guest_pause_p99_us / 1e6);
  add("oldest_input_seconds", "How long the oldest input without a reply has waited",
      report.waits.oldest_us / 1e6);
  add("unread_seconds", "The longest recent time in which a gateway never caught up with some client",
      report.waits.unread_us / 1e6);
  add("guest_busy_ratio", "The share of the last second in which the guest worked", report.guest_busy_share);
  add("longest_callback_seconds", "The guest's longest recent callback", report.longest_callback_us / 1e6);
  add("heap_used_bytes", "Pages of the guest's heap that hold something; 0 for a guest from before 0.4",
      report.heap_used_bytes);
  add("heap_capacity_bytes", "The workload's --memory", copy.record.spec.heap_bytes);
  add("files_used_bytes", "Of the heap, taken by the files of a program with a main",
      report.files_used_bytes);
  add("files_capacity_bytes", "That plus the room that files have left; 0 if the guest does not say",
      report.files_capacity_bytes);
  add("failed_allocations_total", "Times that the guest's malloc found no room", report.failed_allocations);
  add_waits(page, copy.record.spec.name, report.waits);
  add("throttled", "1 if the guest is being slowed", !report.throttled.empty());
  add("resync_remaining_bytes", "Still to copy to a new replica",
      resync.total_bytes - std::min(resync.done_bytes, resync.total_bytes));
  if (report.clients) add_clients(page, copy.record.spec.name, *report.clients);
  add("gateways", "Gateways connected", report.gateways);
  add("loop_stalls_total", "Slow turns of its loop", report.loop_stalls);
  add("guest_crashes_total", "Crashes in the workload's life", copy.record.crash.count);
}

}  // namespace

metrics::Page metrics_page(const control::HostReport& report, bool registered) {
  metrics::Page page(metrics::Labels{{"host", report.host.name}});
  page.add_process(registered);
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
  std::ranges::sort(copies, {}, &control::CopyReport::crashed_lately);
  for (const control::CopyReport& copy : copies) {
    page.add("host_guest_crashed", "1 if a guest of a copy here has crashed in the last 10 minutes",
             copy.crashed_lately, {{"workload", copy.record.spec.name}});
  }
  return page;
}

Result<> check_health(const control::HostReport& report) {
  if (report.stuck.empty()) return {};
  return fail("the copy of {} is stuck", report.stuck.front().workload);
}

}  // namespace ccr::host
