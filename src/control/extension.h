// How `ccr recover` has a witness take entries from stopgap logs (W6). See docs/formats/stopgap.md.
#pragma once

#include "protocol/recovery/extension.h"

namespace ccr::control {

inline constexpr std::string_view kExtendPurpose = "extend";  // the link of the command to the witness's host
inline constexpr std::string_view kStopgapPurpose = "stopgap";  // and of that host to one with a log
// With this one the copy, which may be a standby, stays as it is. The command gets it, and those entries.
inline constexpr std::string_view kRescuePurpose = "rescue";

using protocol::recovery::Extension;

}  // namespace ccr::control

namespace ccr::protocol::recovery {
void to_json(nlohmann::json& json, const Extension& extension);
void from_json(const nlohmann::json& json, Extension& extension);
}  // namespace ccr::protocol::recovery
