#include "directory/nodes.h"

#include <algorithm>
#include <ranges>

#include "base/json.h"
#include "protocol/tcp/ip.h"

namespace ccr::directory {

using protocol::Role;

bool HostInfo::has_role(Role role) const { return std::ranges::find(roles, role) != roles.end(); }

std::string HostInfo::why_not_serve(const protocol::Spec& spec) const {
  if (!spec.has_address()) return "";
  if (!client_problem.empty()) return client_problem;
  if (const uint16_t port = std::ranges::min(spec.ports()); port < lowest_port)
    return fmt::format("serving port {} needs CAP_NET_BIND_SERVICE", port);
  const Result<protocol::tcp::Subnet> wanted = protocol::tcp::Subnet::parse(spec.address);
  const auto is_on_subnet = [&](std::string_view own) {
    const Result<protocol::tcp::Ip> ip = protocol::tcp::Ip::parse(own.substr(0, own.find('/')));
    return ip && wanted->contains(*ip);
  };
  if (wanted && std::ranges::any_of(client_subnets, is_on_subnet)) return "";
  return "it has no --client-device in the subnet of " + spec.address;
}

uint64_t HostInfo::copies(Role role) const {
  return role == Role::kPrimary ? primaries : role == Role::kStandby ? standbys : witnesses;
}

std::set<std::string> HostInfo::devices(DiskVariety variety) const {
  std::set<std::string> all(lower_devices.begin(), lower_devices.end());
  if (!device.empty()) all.insert(device);
  if (variety == DiskVariety::kDisks) all.insert(behind_loops.begin(), behind_loops.end());
  return all;
}

bool HostInfo::shares_disk_with(const HostInfo& other) const {
  const std::set<std::string> own = devices(DiskVariety::kDisks);
  return std::ranges::any_of(other.devices(DiskVariety::kDisks),
                             [&](const std::string& one) { return own.contains(one); });
}

bool GatewayInfo::serves_racks(std::string_view racks) const {
  const auto is_served = [&](const auto& wanted) {
    return std::ranges::any_of(rack | std::views::split(','),
                               [&](const auto& own) { return std::ranges::equal(own, wanted); });
  };
  return rack.empty() || (!racks.empty() && std::ranges::all_of(racks | std::views::split(','), is_served));
}

void to_json(Json& json, DiskVariety variety) { json = static_cast<uint64_t>(variety); }
void from_json(const Json& json, DiskVariety& variety) {
  variety =
      static_cast<DiskVariety>(std::min(json.get<uint64_t>(), static_cast<uint64_t>(DiskVariety::kDisks)));
}

CCR_JSON_FIELDS(Spare, workload, memory_bytes, disk_bytes)
CCR_JSON_FIELDS(PortFailure, workload, reason)
CCR_JSON_FIELDS(ClientsLeft, workload, count, addresses)

namespace {
namespace fields {

CCR_JSON_FIELDS(HostInfo, name, address, roles, rack, overcommit, cpu_features, memory_capacity, memory_used,
                disk_capacity, disk_used, uplink_capacity, uplink_used, primaries, standbys, witnesses,
                resyncs, unusable, draining, spares, disk, boot, record_format, notary_problem, version,
                short_of_cpu, device, lower_devices, behind_loops, known_variety, client_subnets, memory_lent,
                cannot_log, client_problem, lowest_port)
CCR_JSON_FIELDS(GatewayInfo, name, address, rack, id, serving, failures, draining, left, machine,
                record_format, ports, version)
CCR_JSON_FIELDS(LoggedEvent, workload, host, text, unix_ms, by)

}  // namespace fields

// A daemon of 0.4.0 does not say which format it reads.
template <typename Daemon>
void read_daemon(const Json& json, Daemon& daemon) {
  fields::from_json(json, daemon);
  if (!json.contains("record_format")) daemon.record_format = 1;
}

}  // namespace

void to_json(Json& json, const HostInfo& host) {
  fields::to_json(json, host);
  if (host.memory_lent == 0) json.erase("memory_lent");
  if (!host.cannot_log) json.erase("cannot_log");
  if (host.device.empty()) json.erase("device");
  if (host.client_subnets.empty()) json.erase("client_subnets");
  if (host.client_problem.empty()) json.erase("client_problem");
  if (host.lowest_port == 0) json.erase("lowest_port");
  if (host.lower_devices.empty()) json.erase("lower_devices");
  if (host.behind_loops.empty()) json.erase("behind_loops");
  if (host.known_variety == DiskVariety::kOne) json.erase("known_variety");
}
void from_json(const Json& json, HostInfo& host) { read_daemon(json, host); }
void to_json(Json& json, const GatewayInfo& gateway) { fields::to_json(json, gateway); }
void from_json(const Json& json, GatewayInfo& gateway) { read_daemon(json, gateway); }

void to_json(Json& json, const LoggedEvent& event) {
  fields::to_json(json, event);
  if (event.by.empty()) json.erase("by");
}
void from_json(const Json& json, LoggedEvent& event) { fields::from_json(json, event); }

}  // namespace ccr::directory
