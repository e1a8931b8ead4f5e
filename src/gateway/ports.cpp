#include "gateway/ports.h"

#include <spdlog/spdlog.h>

namespace ccr::gateway {

Ports::Ports(const Surroundings& surroundings, std::string bind, Metrics& metrics)
    : surroundings_(surroundings), bind_(std::move(bind)), metrics_(metrics) {}

Ports::~Ports() {
  for (const auto& [id, port] : ports_) {
    if (port.workload) port.workload->request_stop();
  }
  metrics_.set_workloads({});
}

void Ports::apply(const directory::WorkloadChanges& changes) {
  for (const protocol::WorkloadId id : changes.removed) {
    if (const auto removed = ports_.extract(id))
      spdlog::info("{}: deleted", removed.mapped().record.spec.name);
  }
  for (const protocol::Record& record : changes.changed) {
    Port& port = ports_[record.spec.id];
    port.record = record;
    if (port.workload) port.workload->update(record);
    if (!port.counters) {
      port.counters = std::make_shared<WorkloadCounters>();
      port.counters->workload = record.spec.name;
    }
  }
  publish_counters();
}

void Ports::start_missing() {
  for (auto& [id, port] : ports_) {
    if (!port.workload) start(port);
  }
}

void Ports::start(Port& port) {
  const net::Address address{bind_, port.record.spec.port};
  auto started = net::resolve(address).and_then([&](const net::SocketAddress& resolved) {
    return Workload::start(surroundings_, resolved, port.record, *port.counters);
  });
  if (started) {
    port.workload = std::move(*started);
    port.counters->listening.set(1);
    spdlog::info("{}: listening on {}", port.record.spec.name, address.text());
  } else if (port.failure != started.error().message) {
    port.failure = started.error().message;
    spdlog::warn("{}: {}; will keep trying", port.record.spec.name, port.failure);
  }
}

void Ports::describe(directory::GatewayInfo& info) const {
  info.serving.clear();
  info.failures.clear();
  for (const auto& [id, port] : ports_) {
    if (port.workload) {
      info.serving.push_back(id);
    } else {
      info.failures.push_back({id, port.failure});
    }
  }
}

void Ports::publish_counters() {
  Metrics::Workloads workloads;
  for (const auto& [id, port] : ports_) workloads.push_back(port.counters);
  metrics_.set_workloads(std::move(workloads));
}

}  // namespace ccr::gateway
