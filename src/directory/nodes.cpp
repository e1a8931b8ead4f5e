#include "directory/nodes.h"

#include <algorithm>

#include "base/json.h"

namespace ccr::directory {

using protocol::Role;

bool HostInfo::has_role(Role role) const { return std::ranges::find(roles, role) != roles.end(); }

uint64_t HostInfo::copies(Role role) const {
  return role == Role::kPrimary ? primaries : role == Role::kStandby ? standbys : witnesses;
}

CCR_JSON_FIELDS(Spare, workload, memory_bytes, disk_bytes)
CCR_JSON_FIELDS(HostInfo, name, address, roles, rack, overcommit, cpu_features, memory_capacity, memory_used,
                disk_capacity, disk_used, uplink_capacity, uplink_used, primaries, standbys, witnesses,
                resyncs, unusable, draining, spares)
CCR_JSON_FIELDS(PortFailure, workload, reason)
CCR_JSON_FIELDS(ClientsLeft, workload, count, addresses)
CCR_JSON_FIELDS(GatewayInfo, name, address, rack, id, serving, failures, draining, left, machine)
CCR_JSON_FIELDS(LoggedEvent, workload, host, text, unix_ms)

}  // namespace ccr::directory
