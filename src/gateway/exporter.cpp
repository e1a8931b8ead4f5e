#include "gateway/exporter.h"

namespace ccr::gateway {
namespace {

constexpr Duration kLongestTurn = 5s;

void add_workload(metrics::Page& page, const WorkloadCounters& counters, const Counter& draining) {
  const auto add = [&](std::string_view name, std::string_view help, const Counter& counter) {
    page.add(fmt::format("gateway_{}", name), help, counter.get(), {{"workload", counters.workload}});
  };
  page.add_known_workload(counters.workload, counters.term.get());
  add("listening", "1 if it listens on the workload's port, or is drained", counters.listening);
  add("draining", "1 if it is drained, and so takes no new clients", draining);
  add("connections", "Clients connected", counters.connections);
  add("unreleased_bytes", "Input that is kept in case of a failover", counters.unreleased_bytes);
  add("unsent_bytes", "Output that waits for clients to read", counters.unsent_bytes);
  const metrics::Labels labels{{"workload", counters.workload}};
  const Time now = Clock::now();
  if (counters.dials.get() != 0) {
    page.add("gateway_connected", "1 if it has a link to the primary",
             counters.connected.get() != 0 && !counters.misses_primary(now), labels);
  }
  page.add("gateway_reply_p99_seconds", "From reading recent input until its replies were released",
           counters.reply_p99_us.get() / 1e6, labels);
  page.add("gateway_oldest_input_seconds", "How long the oldest input without a reply has waited",
           to_seconds(now - std::min(now, counters.waiting_since.load())), labels);
  add("accepted_total", "Clients accepted", counters.accepted);
  add("refused_total", "Clients refused for want of descriptors or a PROXY header", counters.refused);
  add("input_bytes_total", "Read from clients", counters.input_bytes);
  add("output_bytes_total", "Written to clients", counters.output_bytes);
  add("slow_disconnects_total", "Clients dropped for not reading", counters.slow_disconnects);
  add("resets_total", "Times that all clients were dropped", counters.resets);
  add("loop_stalls_total", "Turns of the loop that took over 10 ms", counters.loop_stalls);
}

metrics::Page make_page(const std::string& name, const Metrics& counters) {
  metrics::Page page(metrics::Labels{{"gateway", name}});
  page.add_process(counters.registered.get() != 0);
  for (const auto& workload : counters.workloads()) add_workload(page, *workload, counters.draining);
  return page;
}

// It does not depend on etcd: replies flow while that is down, and a load balancer must keep sending clients.
Result<> check_health(const Metrics& counters) {
  if (counters.draining.get() != 0) return fail("the gateway is being drained");
  if (const std::string reason = counters.cut_off(); !reason.empty()) return fail("{}", reason);
  if (Clock::now() < counters.last_turn.load() + kLongestTurn) return {};
  return fail("the gateway is starting or stuck");
}

}  // namespace

metrics::Source metrics_source(const std::string& name, const Metrics& counters) {
  return {[name, &counters] { return make_page(name, counters); },
          [&counters] { return check_health(counters); }};
}

}  // namespace ccr::gateway
