// FIX field values as numbers and as text. Pure functions that write no global, errno included.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace ccr::fix {

inline constexpr int64_t kPriceScale = 10'000;  // a price is a whole number of ten-thousandths
inline constexpr size_t kMaxNumberBytes = 20;
inline constexpr size_t kMaxPriceBytes = 21;
inline constexpr size_t kTimestampBytes = 21;

// 1 to 18 digits and nothing else.
inline std::optional<uint64_t> parse_number(std::string_view text) {
  if (text.empty() || text.size() > 18) return std::nullopt;
  uint64_t value = 0;
  for (const char digit : text) {
    if (digit < '0' || digit > '9') return std::nullopt;
    value = value * 10 + (digit - '0');
  }
  return value;
}

// Whether the text is a FIX float of any size and precision.
bool is_decimal(std::string_view text);

// A FIX float in ten-thousandths. Nothing if that would lose a digit, or the whole part has over 14.
std::optional<int64_t> parse_price(std::string_view text);

// "YYYYMMDD-HH:MM:SS" with 0, 3, 6 or 9 decimals, as Unix milliseconds.
std::optional<int64_t> parse_timestamp_ms(std::string_view text);

// Writes exactly the lowest `digits` digits, and returns the end.
inline char* write_padded(char* out, uint64_t value, size_t digits) {
  for (size_t place = digits; place-- > 0; value /= 10) out[place] = static_cast<char>('0' + value % 10);
  return out + digits;
}

// Each writes at most the number of bytes named above, and returns the end.
char* write_number(char* out, uint64_t value);
char* write_price(char* out, int64_t price);  // not negative; without trailing zeros
char* write_timestamp(char* out, int64_t unix_ms);

}  // namespace ccr::fix
