// FIX field values as numbers and as text. Pure functions that write no global, errno included.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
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

// "YYYYMMDD-HH:MM:SS" with up to 12 decimals, as Unix milliseconds.
std::optional<int64_t> parse_timestamp_ms(std::string_view text);

inline constexpr uint64_t kEightZeros = 0x3030'3030'3030'3030;
inline constexpr uint64_t kNineDigits = 100'000'000;

// The eight digits of a value below kNineDigits, each from 0 to 9, and the first in the lowest byte.
constexpr uint64_t spread_digits(uint64_t value) {
  const uint64_t fours = value / 10'000 | value % 10'000 << 32;
  const uint64_t hundreds = fours * 10'486 >> 20 & 0x7f'0000'007f;
  const uint64_t twos = hundreds | (fours - 100 * hundreds) << 16;
  const uint64_t tens = twos * 103 >> 10 & 0x000f'000f'000f'000f;
  return tens | (twos - 10 * tens) << 8;
}

// Writes exactly the lowest `digits` digits, and returns the end.
inline char* write_padded(char* out, uint64_t value, size_t digits) {
  for (size_t place = digits; place-- > 0; value /= 10) out[place] = static_cast<char>('0' + value % 10);
  return out + digits;
}

char* write_long_number(char* out, uint64_t value);

// Each may write all of the bytes named above, and returns the end of the value.
[[gnu::always_inline]] inline char* write_number(char* out, uint64_t value) {
  if (value >= kNineDigits) return write_long_number(out, value);
  const uint64_t digits = spread_digits(value);
  const int zeros = std::countr_zero(digits | uint64_t{1} << 56) / 8;
  const uint64_t text = (digits | kEightZeros) >> 8 * zeros;
  std::memcpy(out, &text, sizeof text);
  return out + sizeof text - zeros;
}
char* write_price(char* out, int64_t price);  // not negative; without trailing zeros
char* write_timestamp(char* out, int64_t unix_ms);

}  // namespace ccr::fix
