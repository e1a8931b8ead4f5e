// The keys under /ccr/ and the form of their values, as in docs/formats/etcd.md. Pure functions.
#pragma once

#include "directory/txn.h"
#include "protocol/record.h"

namespace ccr::directory {

inline constexpr int kFormat = 1;

namespace keys {

inline const std::string kWorkloads = "/ccr/workloads/";
inline const std::string kChanged = "/ccr/changed";  // written together with any record
inline const std::string kHosts = "/ccr/hosts/";
inline const std::string kGateways = "/ccr/gateways/";
inline const std::string kDraining = "/ccr/draining/";
inline const std::string kEvents = "/ccr/events/";

inline std::string rack(const std::string& name) { return fmt::format("/ccr/racks/{}/", name); }
inline std::string port(uint16_t number) { return fmt::format("/ccr/ports/{}", number); }
inline std::string tombstone(protocol::WorkloadId id) { return fmt::format("/ccr/tombstones/{:016x}", id); }
inline std::string floors(protocol::WorkloadId id) { return fmt::format("/ccr/floors/{:016x}/", id); }
inline std::string floor(protocol::WorkloadId id, uint64_t generation) {
  return floors(id) + std::to_string(generation);
}

}  // namespace keys

// How a value with this `order` begins. etcd compares values as bytes, so a transaction can test the order.
inline std::string value_prefix(std::string_view order) {
  return fmt::format(R"({{"format":{},"order":"{}")", kFormat, order);
}

inline std::string encode_value(const Json& value, std::string_view order = "") {
  return fmt::format(R"({},"value":{}}})", value_prefix(order), json_text(value));
}

template <typename T>
Result<T> decode_value(const KeyValue& entry) {
  return reading_json(entry.key + " in etcd", [&]() -> Result<T> {
    const Json stored = Json::parse(entry.value);
    const int format = stored.at("format");
    if (format > kFormat) {
      return fail("{} in etcd has format {}, and this ccr reads up to {}: upgrade it", entry.key, format,
                  kFormat);
    }
    return stored.at("value").get<T>();
  });
}

}  // namespace ccr::directory
