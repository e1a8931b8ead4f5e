// Structs to and from JSON, for source files that link nlohmann_json.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/error.h"

// Defines to_json and from_json; fields that a document lacks keep their defaults. The library's own macro
// defines inline functions, which other files could not link against.
#define CCR_JSON_FIELDS(Type, ...)                                                            \
  void to_json(nlohmann::json& nlohmann_json_j, const Type& nlohmann_json_t) {                \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__))                  \
  }                                                                                           \
  void from_json(const nlohmann::json& nlohmann_json_j, Type& nlohmann_json_t) { /* NOLINT */ \
    const Type nlohmann_json_default_obj;                                                     \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM_WITH_DEFAULT, __VA_ARGS__))   \
  }

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& to, const std::optional<T>& from) { to = from ? json(*from) : json(); }
  static void from_json(const json& from, std::optional<T>& to) {
    to = from.is_null() ? std::nullopt : std::optional<T>(from.get<T>());
  }
};

// The library would cast a number such as 1e50, which is undefined. So include this, and never the library.
template <std::integral T>
struct nlohmann::adl_serializer<T> {
  static void to_json(json& to, T from) { nlohmann::to_json(to, from); }
  static void from_json(const json& from, T& to) {
    if (from.is_number_float()) throw json::type_error::create(302, "a number must be whole", &from);
    nlohmann::from_json(from, to);
  }
};

namespace ccr {

using Json = nlohmann::json;

// Replaces invalid UTF-8.
inline std::string json_text(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

// Runs `read`, which returns a Result, and turns a missing or mistyped field into an error about `what`.
template <typename Read>
auto reading_json(std::string_view what, Read read) -> decltype(read()) {
  try {
    return read();
  } catch (const Json::exception& error) {
    return fail("cannot read {}: {}", what, error.what());
  }
}

}  // namespace ccr
