// What a witness reports while it takes no entries for that reason. `ccr status` then gives it as the cause.
#pragma once

#include <string_view>

namespace ccr::control {

inline constexpr std::string_view kFullOfHeldLog =
    "its disk is nearly full of log that an archive, or `ccr verify`, has yet to read";

}  // namespace ccr::control
