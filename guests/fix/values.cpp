#include "guests/fix/values.h"

#include <algorithm>
#include <chrono>

namespace ccr::fix {
namespace {

namespace chrono = std::chrono;

constexpr size_t kPriceDecimals = 4;
constexpr size_t kMaxSecondDecimals = 12;
constexpr uint64_t kMaxWholePrice = 99'999'999'999'999;

size_t count_leading_digits(std::string_view text) {
  size_t count = 0;
  while (count < text.size() && text[count] >= '0' && text[count] <= '9') ++count;
  return count;
}

bool all_digits(std::string_view text) { return count_leading_digits(text) == text.size(); }

template <typename Word>
char* write_word(char* out, Word word) {
  std::memcpy(out, &word, sizeof word);
  return out + sizeof word;
}

constexpr uint64_t word_of(const char (&text)[9]) {
  uint64_t word = 0;
  for (int place = 0; place < 8; ++place) word |= static_cast<uint64_t>(text[place]) << 8 * place;
  return word;
}

constexpr uint64_t kMidnight = word_of("00:00:00");

// Eight characters, if they are as in `pattern` but for a digit in the place of each 0. Each byte of the
// result is the number that its digit makes with the next.
template <uint64_t kPattern>
std::optional<uint64_t> read_pairs(std::string_view text) {
  constexpr uint64_t kOnes = 0x0101'0101'0101'0101;
  constexpr uint64_t kIsDigit = ~kPattern >> 1 & kOnes;  // a colon has that bit
  constexpr uint64_t kToOverflow = 0x7f * kOnes - 9 * kIsDigit;
  uint64_t digits = 0;
  text.copy(reinterpret_cast<char*>(&digits), sizeof digits);
  digits ^= kPattern;
  if (((digits | (digits + kToOverflow)) & 0x80 * kOnes) != 0) return std::nullopt;
  return digits * 10 + (digits >> 8);
}

unsigned byte_of(uint64_t word, int place) { return word >> 8 * place & 0xff; }

struct Decimal {
  bool negative = false;
  std::string_view whole;
  std::string_view fraction;
};

std::optional<Decimal> split_decimal(std::string_view text) {
  Decimal decimal{.negative = text.starts_with('-')};
  text.remove_prefix(decimal.negative ? 1 : 0);
  const size_t point = count_leading_digits(text);
  if (point < text.size() && text[point] != '.') return std::nullopt;
  decimal.whole = text.substr(0, point);
  decimal.fraction = text.substr(std::min(point + 1, text.size()));
  if ((decimal.whole.empty() && decimal.fraction.empty()) || !all_digits(decimal.fraction))
    return std::nullopt;
  return decimal;
}

// `whole` with exactly that many places of `fraction` after it.
int64_t append_decimals(int64_t whole, std::string_view fraction, size_t places) {
  for (size_t place = 0; place < places; ++place) {
    whole = whole * 10 + (place < fraction.size() ? fraction[place] - '0' : 0);
  }
  return whole;
}

std::optional<uint64_t> parse_milliseconds(std::string_view suffix) {
  if (suffix.empty()) return 0;
  const std::string_view digits = suffix.substr(1);
  if (suffix[0] != '.' || digits.empty() || digits.size() > kMaxSecondDecimals || !all_digits(digits)) {
    return std::nullopt;
  }
  return append_decimals(0, digits, 3);
}

}  // namespace

bool is_decimal(std::string_view text) { return split_decimal(text).has_value(); }

std::optional<int64_t> parse_price(std::string_view text) {
  const std::optional<Decimal> decimal = split_decimal(text);
  if (!decimal) return std::nullopt;
  const std::string_view fraction = decimal->fraction;
  if (fraction.find_first_not_of('0', kPriceDecimals) != std::string_view::npos) return std::nullopt;
  const std::optional<uint64_t> whole = decimal->whole.empty() ? 0 : parse_number(decimal->whole);
  if (!whole || *whole > kMaxWholePrice) return std::nullopt;

  const int64_t price = append_decimals(static_cast<int64_t>(*whole), fraction, kPriceDecimals);
  return decimal->negative ? -price : price;
}

std::optional<int64_t> parse_timestamp_ms(std::string_view text) {
  if (text.size() < 17 || text[8] != '-') return std::nullopt;
  const auto day = read_pairs<kEightZeros>(text.substr(0, 8));
  const auto time = read_pairs<kMidnight>(text.substr(9, 8));
  const auto milliseconds = parse_milliseconds(text.substr(17));
  if (!day || !time || !milliseconds) return std::nullopt;

  const chrono::year_month_day date(chrono::year(static_cast<int>(byte_of(*day, 0) * 100 + byte_of(*day, 2))),
                                    chrono::month(byte_of(*day, 4)), chrono::day(byte_of(*day, 6)));
  const uint64_t hours = byte_of(*time, 0), minutes = byte_of(*time, 3), seconds = byte_of(*time, 6);
  if (!date.ok() || hours > 23 || minutes > 59 || seconds > 60) return std::nullopt;
  const int64_t days = chrono::sys_days(date).time_since_epoch().count();
  return days * 86'400'000 + ((hours * 60 + minutes) * 60 + seconds) * 1000 + *milliseconds;
}

char* write_long_number(char* out, uint64_t value) {
  return write_word(write_number(out, value / kNineDigits), spread_digits(value % kNineDigits) | kEightZeros);
}

char* write_price(char* out, int64_t price) {
  out = write_number(out, price / kPriceScale);
  const auto decimals = static_cast<uint32_t>(spread_digits(price % kPriceScale) >> 32);
  if (decimals == 0) return out;
  *out++ = '.';
  return write_word<uint32_t>(out, decimals | static_cast<uint32_t>(kEightZeros)) -
         std::countl_zero(decimals) / 8;
}

char* write_timestamp(char* out, int64_t unix_ms) {
  const chrono::year_month_day date(chrono::sys_days(chrono::days(unix_ms / 86'400'000)));
  const uint32_t of_day_ms = unix_ms % 86'400'000;
  const uint32_t day = static_cast<int>(date.year()) % 10'000 * 10'000 +
                       static_cast<unsigned>(date.month()) * 100 + static_cast<unsigned>(date.day());
  const uint32_t time =
      of_day_ms / 3'600'000 * 1'000'000 + of_day_ms / 60'000 % 60 * 1000 + of_day_ms / 1000 % 60;
  out = write_word(out, spread_digits(day) | kEightZeros);
  *out++ = '-';
  out = write_word(out, spread_digits(time) | kMidnight);
  return write_word<uint32_t>(out, (spread_digits(of_day_ms % 1000) | word_of("0000.000")) >> 32);
}

}  // namespace ccr::fix
