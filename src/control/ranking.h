// Which hosts could take a copy, best first. Pure functions.
#pragma once

#include "base/error.h"
#include "directory/nodes.h"

namespace ccr::control {

// Each has a thread and a dozen descriptors. Beyond these, only a copy for which replies wait is placed.
inline constexpr uint64_t kMaxCopiesPerHost = 500;
inline constexpr size_t kMaxWorkloadsPerGateway = 1000;

struct Need {
  protocol::Spec spec;
  protocol::Role role = protocol::Role::kPrimary;
  std::vector<std::string> avoid;           // names of hosts that hold its other copies
  std::string wanted;                       // if not empty, this host or none
  std::optional<protocol::Member> source;   // the witness that a primary is restored from
  bool successor = false;                   // a standby that is to become the primary by a switchover
  bool exposed = false;                     // no other replica is in sync, so it waits for no turn
  std::optional<uint64_t> any_disk_with;    // a witness on a host of any role: only these free bytes count
  std::optional<uint64_t> source_progress;  // as in Admission
  std::vector<std::string> shunned{};       // as in HostWish
  std::string old_image_on{};               // a host whose image of it makes way, whatever etcd says yet
  // The last primary was deposed there. What ailed it may also ail the other hosts that the workload has
  // left, so old images count for nothing, and that host is a last choice.
  std::string deposed_on{};
  bool evicts = false;  // the standbys that it outranks, where a host has no other room (R15)
  // For a restore: the last primary's host, in the boot that the record names. If that has restarted since,
  // it has room for this guest, which no other host may have for a larger one.
  protocol::Notary last_host{};
  std::vector<std::string> avoid_racks{};  // as in HostWish
};

// What counts against a host, whatever its load. Less is better.
struct Drawbacks {
  bool starves_primaries = false;
  bool cannot_log = false;  // for a standby
  bool unnamed = false;     // the workload does not ask for this host
  bool stands_in = false;
  bool in_other_rack = false;

  auto operator<=>(const Drawbacks&) const = default;
};

struct Ranking {
  std::vector<directory::HostInfo> hosts;
  std::string obstacles;     // why the others cannot, in one line
  bool passes_over = false;  // one of those is shunned, and may well have room
  bool is_of_one_rack = false;
};

// For a standby, or a far witness, besides those that the record has in sync.
Need need_for(const protocol::Record& record, protocol::Role role);
// For a second witness, which needs only a disk other than those.
Need need_of_disk(const protocol::Spec& spec, std::vector<std::string> avoid, uint64_t bytes);

// With none given, the far witness of a workload that is to survive a rack keeps out of the workload's own.
std::vector<std::string> racks_to_avoid(const Need& need);
protocol::Role eventual_role(const Need& need);
const std::string& preferred_host(const protocol::Spec& spec, protocol::Role role);  // or empty
Drawbacks drawbacks(const directory::HostInfo& host, const Need& need);
// No host could be a better place for that role.
bool is_in_place(const directory::HostInfo& host, const protocol::Spec& spec, protocol::Role role);

// Fails if a gateway that would serve that workload has as many others as it takes, or is too old for it.
Result<> check_gateways(const std::vector<directory::GatewayInfo>& gateways, const protocol::Spec& spec);

// `seed` orders hosts that are nearly as good as each other, so that simultaneous choosers spread out.
Ranking rank_hosts(const std::vector<directory::HostInfo>& hosts, const Need& need, uint64_t seed);

}  // namespace ccr::control
