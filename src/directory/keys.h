// The keys under /ccr/ and the form of their values, as in docs/formats/etcd.md.
#pragma once

#include <spdlog/spdlog.h>

#include "directory/nodes.h"
#include "directory/txn.h"

namespace ccr::directory {

inline constexpr uint64_t kFormat = 1;  // of all values but records that name notaries

namespace keys {

inline const std::string kWorkloads = "/ccr/workloads/";
inline const std::string kChanged = "/ccr/changed";    // written together with any record
inline const std::string kProbe = "/ccr/probe";        // named by writes that never apply
inline const std::string kRestored = "/ccr/restored";  // see restores.h
inline const std::string kHosts = "/ccr/hosts/";
inline const std::string kHostsListed = "/ccr/hosts-listed";  // see hosts_listed.h
inline const std::string kRacks = "/ccr/racks/";
inline const std::string kRackRecords = "/ccr/rack-records/";  // only watched, and never trusted alone
inline const std::string kGateways = "/ccr/gateways/";
inline const std::string kDraining = "/ccr/draining/";
inline const std::string kDrainSet = "/ccr/drain-set/";  // written with each drain, and each undoing of one
inline const std::string kFounded = "/ccr/founded";      // see founding.h
inline const std::string kTombstones = "/ccr/tombstones/";
inline const std::string kPorts = "/ccr/ports/";
inline const std::string kFiles = "/ccr/files/";
inline const std::string kEvents = "/ccr/events/";
inline const std::string kEventIndex = "/ccr/event-index/";

inline std::string set_aside(protocol::WorkloadId id) { return fmt::format("/ccr/set-aside/{:016x}", id); }
inline std::string dry_run(protocol::WorkloadId id) { return fmt::format("/ccr/dry-runs/{:016x}", id); }
inline std::string claimant(protocol::WorkloadId id) { return fmt::format("/ccr/claimants/{:016x}", id); }
inline std::string files(protocol::WorkloadId id) { return fmt::format("{}{:016x}", kFiles, id); }
inline std::string rack(const std::string& name) { return kRacks + name + "/"; }
inline std::string rack_records(const std::string& rack) { return kRackRecords + rack + "/"; }
inline std::string namesakes(const std::string& gateway) { return kGateways + gateway + "/"; }
inline std::string namesake(const std::string& gateway, protocol::GatewayId id) {
  return fmt::format("{}{:016x}", namesakes(gateway), id);
}
inline const std::string kAddresses = "/ccr/addresses/";
// One for each of Spec::claims, in that order.
inline std::vector<std::string> claims(const protocol::Spec& spec) {
  if (spec.has_address()) return {kAddresses + spec.ip()};
  std::vector<std::string> all;
  for (const uint16_t port : spec.ports()) all.push_back(kPorts + std::to_string(port));
  return all;
}
inline std::string tombstone(protocol::WorkloadId id) { return fmt::format("{}{:016x}", kTombstones, id); }
inline std::string signature(protocol::WorkloadId id) { return fmt::format("/ccr/signatures/{:016x}", id); }
inline std::string floors(protocol::WorkloadId id) { return fmt::format("/ccr/floors/{:016x}/", id); }
inline std::string floor(protocol::WorkloadId id, uint64_t generation) {
  return floors(id) + std::to_string(generation);
}

}  // namespace keys

// How a value with this `order` begins. etcd compares values as bytes, so a transaction can test the order.
inline std::string value_prefix(std::string_view order, uint64_t format = kFormat) {
  return fmt::format(R"({{"format":{},"order":"{}")", format, order);
}

inline std::string encode_value(const Json& value, std::string_view order = "", uint64_t format = kFormat) {
  return fmt::format(R"({},"value":{}}})", value_prefix(order, format), json_text(value));
}

// An error's code is EPROTONOSUPPORT if a newer ccr wrote it.
template <typename T>
Result<T> decode_value(const KeyValue& entry) {
  return reading_json(entry.key + " in etcd", [&]() -> Result<T> {
    const Json stored = Json::parse(entry.value);
    const uint64_t format = stored.at("format");
    if (format > kAddressFormat) {
      return tl::unexpected(
          Error{fmt::format("{} in etcd has format {}, and this ccr reads up to {}: upgrade it", entry.key,
                            format, kAddressFormat),
                EPROTONOSUPPORT});
    }
    return stored.at("value").get<T>();
  });
}

// One entry from a newer ccr must not hide the others.
template <typename T>
std::vector<T> decode_readable(const Range& range) {
  std::vector<T> values;
  for (const KeyValue& entry : range.entries) {
    Result<T> value = decode_value<T>(entry);
    if (value) {
      values.push_back(std::move(*value));
    } else {
      spdlog::warn("{}", value.error().message);
    }
  }
  return values;
}

Result<protocol::Record> decode_record(const KeyValue& entry);
std::vector<Json> drain_writes(const std::string& mark, bool is_draining);
std::string owner_value(const protocol::Spec& spec);  // of each of its claims
// The conditions that a Lookup::revision stands for.
std::vector<Json> is_unchanged(const std::string& name, int64_t revision);

}  // namespace ccr::directory
