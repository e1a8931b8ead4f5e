// What hosts and gateways publish about themselves, and the events that they log. Plain values.
#pragma once

#include <algorithm>

#include <map>
#include "protocol/record/record.h"
#include "protocol/replication/shared_disks.h"

namespace ccr::directory {

inline constexpr uint64_t kNotarisedFormat = 2;  // of a record that names notaries; 0.4.0 refuses it
inline constexpr uint64_t kAddressFormat = 3;    // of one with anything that 0.5.0 lacks, which refuses it

// The least that a daemon must read to have any part in that workload.
inline uint64_t format_of(const protocol::Spec& spec) {
  const bool is_new = spec.has_address() || spec.survives_rack || !spec.publications.empty();
  return is_new ? kAddressFormat : kNotarisedFormat;
}

// A whole copy that its record no longer names. A new copy of that workload may take its room (R11).
struct Spare {
  protocol::WorkloadId workload = 0;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;

  bool operator==(const Spare&) const = default;
};

// How many disks a cluster has. Loop devices count as disks only where it has no two real ones.
enum class DiskVariety : uint8_t { kOne, kLoopDevices, kDisks };

struct HostInfo {
  std::string name;
  std::string address;  // ADDR:PORT, as others reach it
  std::vector<protocol::Role> roles;
  std::string rack;
  bool overcommit = false;
  uint64_t cpu_features = 0;
  uint64_t memory_capacity = 0;  // bytes
  uint64_t memory_used = 0;      // reserved; with `overcommit`, resident
  uint64_t memory_lent = 0;      // of that, by other racks' standbys, which give way to this rack's (R15)
  uint64_t disk_capacity = 0;
  uint64_t disk_used = 0;
  uint64_t uplink_capacity = 0;  // bytes a second; 0 if not known
  uint64_t uplink_used = 0;
  uint64_t primaries = 0;  // copies, by role
  uint64_t standbys = 0;
  uint64_t witnesses = 0;
  uint64_t resyncs = 0;       // copies here that are being filled
  uint64_t unusable = 0;      // folders and programs that it keeps, but cannot use
  bool short_of_cpu = false;  // it starves a primary, or one has lately left it for that
  bool cannot_log = false;    // its disk is too full or too slow for a stopgap log, by the last test
  bool draining = false;      // set by Directory::hosts(), from a key of its own; a host does not publish it
  std::vector<Spare> spares{};  // counted in what is used
  protocol::DiskId disk = 0;    // these two as a notary
  protocol::BootId boot = 0;
  uint64_t record_format = kAddressFormat;      // the highest that it reads
  std::optional<std::string> notary_problem{};  // why it cannot sign
  std::string version{};                        // ccr's, from 0.5
  // These three are as in host::Devices, each after the kernel's boot id, or empty if not known.
  std::string device{};
  std::vector<std::string> lower_devices{};
  std::vector<std::string> behind_loops{};
  DiskVariety known_variety = DiskVariety::kOne;  // what it has learnt, for hosts that were not there
  std::vector<std::string> client_subnets{};      // its own addresses on its --client-device
  std::string client_problem{};                   // why it can serve no address there
  uint16_t lowest_port = 0;                       // that it may serve at an address

  std::set<std::string> devices(DiskVariety variety) const;  // those that count in such a cluster
  bool shares_disk_with(const HostInfo& other) const;
  bool has_old_image(protocol::WorkloadId workload) const {  // among its spares, in memory
    return std::ranges::any_of(
        spares, [&](const Spare& one) { return one.workload == workload && one.memory_bytes > 0; });
  }
  std::string why_not_serve(
      const protocol::Spec& spec) const;  // its address; empty if it can, or there is none
  bool has_role(protocol::Role role) const;
  uint64_t copies(protocol::Role role) const;
  bool operator==(const HostInfo&) const = default;
};

struct PortFailure {
  protocol::WorkloadId workload = 0;
  std::string reason;  // "cannot listen on 10.0.0.1:9000: Address already in use"

  bool operator==(const PortFailure&) const = default;
};

struct ClientsLeft {
  std::string workload;
  uint64_t count = 0;
  std::vector<std::string> addresses;  // of a few

  bool operator==(const ClientsLeft&) const = default;
};

struct GatewayInfo {
  std::string name;
  std::string address;  // its --bind
  std::string rack;     // if not empty, it serves only the workloads of those racks, with commas between
  protocol::GatewayId id = 0;
  std::vector<protocol::WorkloadId> serving;  // whose ports it listens on; `create` and `delete` wait on this
  std::vector<PortFailure> failures;  // also of ports that it listens on, while their clients are not served
  bool draining = false;
  std::vector<ClientsLeft> left{};          // while it drains
  std::string machine{};                    // of which its address may say nothing
  uint64_t record_format = kAddressFormat;  // the highest that it reads
  std::string version{};                    // ccr's, from 0.5
  std::map<uint16_t, uint16_t> ports{};     // that are open, each with its INNER; none from 0.5.0

  // For Directory::set_draining. No host has such a name.
  static std::string mark_of(const std::string& name) { return "gateway/" + name; }
  bool serves_racks(std::string_view racks) const;  // as in `rack`
  bool is_meant_for(const protocol::Spec& spec) const {
    return !spec.has_address() && serves_racks(spec.rack);
  }
  bool operator==(const GatewayInfo&) const = default;
};

struct LoggedEvent {
  std::string workload;  // empty if it concerns none
  std::string host;      // where it was seen; empty for a command
  std::string text;      // what happened, and why
  int64_t unix_ms = 0;   // 0: now
  std::string by{};      // USER@MACHINE, for a command

  bool operator==(const LoggedEvent&) const = default;
};

void to_json(nlohmann::json& json, DiskVariety variety);
void from_json(const nlohmann::json& json, DiskVariety& variety);
void to_json(nlohmann::json& json, const HostInfo& host);
void from_json(const nlohmann::json& json, HostInfo& host);
void to_json(nlohmann::json& json, const GatewayInfo& gateway);
void from_json(const nlohmann::json& json, GatewayInfo& gateway);
void to_json(nlohmann::json& json, const LoggedEvent& event);
void from_json(const nlohmann::json& json, LoggedEvent& event);

}  // namespace ccr::directory
