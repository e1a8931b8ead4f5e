#include "gateway/ports.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace ccr::gateway {
namespace {

constexpr Duration kListingLimit = 1s;
constexpr Duration kRefusalIsNewsFor = 10s;
// In which other gateways that miss the same primary have said so in etcd.
constexpr Duration kListingDelay = 2s;
// What piles up during one round of storing is left to the next, and what is left at the end to the pause.
constexpr int kMostRounds = 4;
constexpr uint64_t kShortRoundBytes = 16 * kMiB;

bool should_serve(const protocol::Record& record) {
  return record.primary.id != 0 && record.halted.empty() && !record.is_suspended();
}

bool has_port(const protocol::Spec& spec, uint16_t number) {
  return !spec.has_address() && spec.mapping_of(number).port != 0;
}

}  // namespace

Ports::Ports(const Surroundings& surroundings, std::string bind, Metrics& metrics)
    : surroundings_(surroundings), bind_(std::move(bind)), metrics_(metrics) {}

void Ports::clear() {
  for (const auto& [id, port] : ports_) {
    if (port.workload) port.workload->request_stop();
  }
  metrics_.set_workloads({});
  ports_.clear();
}

void Ports::apply(const directory::WorkloadChanges& changes) {
  for (const protocol::WorkloadId id : changes.removed) {
    if (const auto removed = ports_.extract(id))
      spdlog::info("{}: deleted, or served at an address", removed.mapped().record().spec.name);
  }
  for (const protocol::Record& record : changes.changed) {
    if (const Port& port = note(record); port.workload) port.workload->update(record);
  }
  publish_counters();
}

Ports::Port& Ports::note(const protocol::Record& record) {
  Port& port = ports_[record.spec.id];
  port.listed = record;
  if (!port.counters) {
    port.counters = std::make_shared<WorkloadCounters>();
    port.counters->workload = record.spec.name;
    if (surroundings_.served != nullptr) port.sealed = surroundings_.served->last(record.spec.id);
  }
  return port;
}

void Ports::take_sealed_records() {
  for (auto& [id, port] : ports_) {
    if (!port.workload) continue;
    if (std::optional<protocol::Record> sealed = port.workload->take_sealed())
      port.sealed = std::move(sealed);
  }
  if (std::erase_if(ports_, [](const auto& one) { return one.second.record().spec.has_address(); }) > 0)
    publish_counters();
}

void Ports::start_missing() {
  take_sealed_records();
  for (auto& [id, port] : ports_) {
    if (!draining_ && !port.listens) open(port);
    if (!draining_ && port.listens) follow_record(port);
    if (draining_ && std::exchange(port.listens, false)) port.workload->listen({});
    port.counters->listening.set(port.listens || draining_ ? 1 : 0);
    if (const uint64_t refused = port.counters->refused.get();
        std::exchange(port.refused, refused) != refused)
      port.refuses_until = Clock::now() + kRefusalIsNewsFor;
  }
}

void Ports::open(Port& port) {
  const net::Address address{bind_, port.record().spec.port};
  const Result<> listening = listen(port, address);
  port.listens = listening.has_value();
  if (listening) {
    port.failure.clear();
    port.open.clear();
    for (const uint16_t number : port.record().spec.ports()) port.open[number] = 0;
    spdlog::info("{}: listening on {}", port.record().spec.name, address.text());
  } else if (port.failure != listening.error().message) {
    port.failure = listening.error().message;
    spdlog::warn("{}: {}; will keep trying", port.record().spec.name, port.failure);
  }
}

// Its record's, and those of the sealed one, by which its primary may still go. But a workload that misses
// its primary may be one that was deleted, and that a restored etcd lists again. It yields to one that is
// served.
protocol::Spec Ports::ports_to_serve(const Port& port, Time now) const {
  const auto any_other = [&](const auto& condition) {
    return std::ranges::any_of(ports_ | std::views::values,
                               [&](const Port& other) { return &other != &port && condition(other); });
  };
  protocol::Spec spec = port.record().spec;
  std::vector<PortMapping> mappings;
  for (const uint16_t number : spec.ports()) mappings.push_back(spec.mapping_of(number));
  const size_t own = mappings.size();
  if (port.counters->misses_primary(now)) {
    std::erase_if(mappings, [&](const PortMapping& mapping) {
      return any_other([&](const Port& other) {
        return other.sealed && has_port(other.sealed->spec, mapping.port) &&
               has_port(other.record().spec, mapping.port) && !other.counters->misses_primary(now);
      });
    });
  } else if (port.sealed && should_serve(port.record())) {
    for (const uint16_t number : port.sealed->spec.ports()) {
      const auto wants_it = [&](const Port& one) { return has_port(one.record().spec, number); };
      if (has_port(port.sealed->spec, number) && !wants_it(port) && !any_other(wants_it))
        mappings.push_back(port.sealed->spec.mapping_of(number));
    }
  }
  if (mappings.size() == own) return spec;
  spec.port = mappings.empty() ? 0 : mappings.front().port;
  spec.port_map = std::move(mappings);
  return spec;
}

// After `ccr set --port`. A port that is given up closes even if another cannot open, since it may soon be
// another workload's.
void Ports::follow_record(Port& port) {
  const protocol::Spec spec = ports_to_serve(port, Clock::now());
  std::map<uint16_t, uint16_t> open;
  std::vector<Fd> added;
  std::string failure;
  for (const uint16_t number : port.record().spec.ports()) {
    if (!has_port(spec, number)) failure = fmt::format("port {} belongs to another workload", number);
  }
  for (const auto& [number, inner] : spec.mappings()) {
    if (number == 0) continue;  // it has yielded all
    if (!port.open.contains(number)) {
      Result<Fd> listener = net::resolve({bind_, number}).and_then(net::listen_on);
      if (!listener) {
        failure = listener.error().message;
        continue;
      }
      added.push_back(std::move(*listener));
    }
    open[number] = inner != 0 ? inner : number;
  }
  if (std::exchange(port.failure, failure) != failure && !failure.empty())
    spdlog::warn("{}: {}; will keep trying", spec.name, failure);
  if (std::exchange(port.open, open) != open) port.workload->change_ports(std::move(added), spec);
}

Result<> Ports::listen(Port& port, const net::Address& address) {
  const net::SocketAddress resolved = CCR_TRY(net::resolve(address));
  if (port.workload) {
    std::vector<Fd> listeners = CCR_TRY(open_ports(resolved, port.record().spec));
    port.workload->change_ports({}, port.record().spec);
    port.workload->listen(std::move(listeners));
  } else {
    port.counters->connected_at = Clock::now();  // it has missed nobody while it was drained
    port.workload = CCR_TRY(Workload::start(surroundings_, resolved, port.record(), *port.counters));
  }
  return {};
}

// A draining gateway counts as serving, so that `ccr create` does not wait for it.
void Ports::describe(directory::GatewayInfo& info) const {
  info.serving.clear();
  info.failures.clear();
  info.left.clear();
  info.ports.clear();
  info.draining = draining_;
  std::vector<std::pair<const Port*, std::future<directory::ClientsLeft>>> asked;
  for (const auto& [id, port] : ports_) {
    port.listens || draining_ ? info.serving.push_back(id) : info.failures.push_back({id, port.failure});
    if (port.listens) info.ports.insert(port.open.begin(), port.open.end());
    if (port.listens && !port.failure.empty()) info.failures.push_back({id, port.failure});
    const protocol::Record& record = port.record();
    const bool is_needed = port.listens || port.counters->connections.get() > 0;
    if (is_needed && should_serve(record) && port.counters->misses_primary(Clock::now())) {
      info.failures.push_back(
          {id, fmt::format("cannot reach the primary of {} on {}", record.spec.name, record.primary.host)});
    } else if (port.listens && Clock::now() < port.refuses_until) {
      info.failures.push_back(
          {id, fmt::format("refuses clients of {}, for want of descriptors or a PROXY header",
                           record.spec.name)});
    }
    if (draining_ && port.workload) asked.emplace_back(&port, port.workload->list_clients());
  }
  const Time deadline = Clock::now() + kListingLimit;
  for (auto& [port, answer] : asked) {
    directory::ClientsLeft left{port->record().spec.name, port->counters->connections.get(), {}};
    if (answer.wait_until(deadline) == std::future_status::ready) left = answer.get();
    if (left.count > 0) info.left.push_back(std::move(left));
  }
}

Reach Ports::reach(Time now) const {
  Reach reach;
  for (const auto& [id, port] : ports_) {
    if (!port.listens || !should_serve(port.record())) continue;
    if (port.counters->misses_primary(now - kListingDelay)) {
      reach.missed.push_back({id, port.record().spec.name, port.record().primary.host});
    } else {
      reach.reached.push_back(id);
    }
  }
  return reach;
}

Result<Ports::EstateFiles> Ports::store_ahead(const std::function<Result<>()>& on_progress) {
  EstateFiles files;
  for (const auto& [id, port] : ports_) {
    if (port.workload) files[id] = CCR_TRY(EstateFile::create());
  }
  for (int round = 0; round < kMostRounds; ++round) {
    if (CCR_TRY(store_round(files, on_progress)) < kShortRoundBytes) break;
  }
  return files;
}

Result<uint64_t> Ports::store_round(const EstateFiles& files, const std::function<Result<>()>& on_progress) {
  uint64_t added = 0;
  for (const auto& [id, file] : files) {
    std::future<std::vector<Blob>> unsent = ports_.at(id).workload->list_unsent_output();
    if (unsent.wait_for(kListingLimit) != std::future_status::ready) continue;
    for (const Blob& chunk : unsent.get()) {
      added += CCR_TRY(file->store_ahead(chunk));
      metrics_.last_turn = Clock::now();
      CCR_TRY(on_progress());
    }
  }
  return added;
}

std::vector<std::future<Result<Bequest>>> Ports::pause(const Workload::Verdict& verdict,
                                                       const EstateFiles& files) {
  std::vector<std::future<Result<Bequest>>> bequests;
  for (const auto& [id, file] : files) bequests.push_back(ports_.at(id).workload->pause(verdict, file));
  return bequests;
}

Result<> Ports::inherit(Inheritance inheritance, const Workload::Verdict& verdict) {
  Port& port = note(inheritance.estate.stream.record);
  if (port.workload) return fail("{} was offered twice", port.record().spec.name);
  if (port.listed.version != 0 && (!port.sealed || rank_of(port.listed) > rank_of(*port.sealed)))
    port.sealed = port.listed;
  port.listens = inheritance.sockets.size() > inheritance.estate.client_sockets();
  for (size_t index = inheritance.estate.client_sockets(); index < inheritance.sockets.size(); ++index)
    port.open[net::local_address(inheritance.sockets[index].get()).port] = 0;
  port.workload = CCR_TRY(Workload::inherit(surroundings_, std::move(inheritance), verdict, *port.counters));
  return {};
}

void Ports::publish_counters() {
  Metrics::Workloads workloads;
  for (const auto& [id, port] : ports_) workloads.push_back(port.counters);
  metrics_.set_workloads(std::move(workloads));
}

}  // namespace ccr::gateway
