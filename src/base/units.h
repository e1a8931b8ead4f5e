// Sizes, rates and durations as people type and read them. Pure functions.
#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "base/time.h"

namespace ccr {

// Case and a space before the unit do not matter. 16G and 16GiB are binary; 16GB is decimal.
Result<uint64_t> parse_size(std::string_view text);
// Bytes a second, from 25Gbit, 25Gbps, 25 Gbit/s or 300MB/s.
Result<uint64_t> parse_rate(std::string_view text);
// ns, us, ms, s, min, h or d.
Result<Duration> parse_duration(std::string_view text);

// Rounded to about three digits.
std::string format_size(uint64_t bytes);
std::string format_byte_rate(double bytes_per_second);  // 300MB/s
std::string format_bit_rate(double bytes_per_second);   // 2.4Gbit
std::string format_duration(Duration duration);

}  // namespace ccr
