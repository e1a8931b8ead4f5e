#include "directory/nodes.h"

#include <algorithm>

#include "base/json.h"
#include "protocol/tcp/ip.h"

namespace ccr::directory {

using protocol::Role;

bool HostInfo::has_role(Role role) const { return std::ranges::find(roles, role) != roles.end(); }

bool HostInfo::is_on_subnet_of(const protocol::Spec& spec) const {
  if (!spec.has_address()) return true;
  const Result<protocol::tcp::Subnet> wanted = protocol::tcp::Subnet::parse(spec.address);
  return wanted && std::ranges::any_of(client_subnets, [&](std::string_view own) {
           const Result<protocol::tcp::Ip> ip = protocol::tcp::Ip::parse(own.substr(0, own.find('/')));
           return ip && wanted->contains(*ip);
         });
}

uint64_t HostInfo::copies(Role role) const {
  return role == Role::kPrimary ? primaries : role == Role::kStandby ? standbys : witnesses;
}

protocol::SharedDisks shared_disks(const std::vector<HostInfo>& hosts) {
  std::map<std::string, protocol::SharedDisks::Group> by_device;
  for (const HostInfo& host : hosts) {
    if (!host.roles.empty() && !host.device.empty()) by_device[host.device].insert(host.name);
  }
  protocol::SharedDisks shared{.has_another = by_device.size() > 1};
  for (auto& [device, names] : by_device) {
    if (names.size() > 1) shared.groups.push_back(std::move(names));
  }
  return shared;
}

CCR_JSON_FIELDS(Spare, workload, memory_bytes, disk_bytes)
CCR_JSON_FIELDS(PortFailure, workload, reason)
CCR_JSON_FIELDS(ClientsLeft, workload, count, addresses)

namespace {
namespace fields {

CCR_JSON_FIELDS(HostInfo, name, address, roles, rack, overcommit, cpu_features, memory_capacity, memory_used,
                disk_capacity, disk_used, uplink_capacity, uplink_used, primaries, standbys, witnesses,
                resyncs, unusable, draining, spares, disk, boot, record_format, notary_problem, version,
                short_of_cpu, device, client_subnets)
CCR_JSON_FIELDS(GatewayInfo, name, address, rack, id, serving, failures, draining, left, machine,
                record_format, version)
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
  if (host.device.empty()) json.erase("device");
  if (host.client_subnets.empty()) json.erase("client_subnets");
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
