// Moments as RFC 3339 writes them. Pure functions.
#pragma once

#include <cstdint>

#include "base/error.h"

namespace ccr {

using UnixMicros = int64_t;

// Also takes a space for the T, and what `date -Ins` and %z print. Digits past the microsecond are dropped.
Result<UnixMicros> parse_timestamp(const std::string& text);
std::string format_timestamp(UnixMicros time);  // 2027-01-08T09:30:00.000000Z

}  // namespace ccr
