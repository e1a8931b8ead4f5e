#include "guests/fix/values.h"

#include <algorithm>
#include <charconv>
#include <chrono>

namespace ccr::fix {
namespace {

namespace chrono = std::chrono;

constexpr size_t kPriceDecimals = 4;
constexpr uint64_t kMaxWholePrice = 99'999'999'999'999;

bool all_digits(std::string_view text) {
  return std::ranges::all_of(text, [](char digit) { return digit >= '0' && digit <= '9'; });
}

struct Decimal {
  bool negative = false;
  std::string_view whole;
  std::string_view fraction;
};

std::optional<Decimal> split_decimal(std::string_view text) {
  Decimal decimal{.negative = text.starts_with('-')};
  text.remove_prefix(decimal.negative ? 1 : 0);
  const size_t point = std::ranges::find(text, '.') - text.begin();
  decimal.whole = text.substr(0, point);
  decimal.fraction = text.substr(std::min(point + 1, text.size()));
  if (decimal.whole.empty() && decimal.fraction.empty()) return std::nullopt;
  if (!all_digits(decimal.whole) || !all_digits(decimal.fraction)) return std::nullopt;
  return decimal;
}

std::optional<uint64_t> parse_milliseconds(std::string_view suffix) {
  if (suffix.empty()) return 0;
  const bool known_precision = suffix.size() == 4 || suffix.size() == 7 || suffix.size() == 10;
  if (!known_precision || suffix[0] != '.' || !all_digits(suffix.substr(4))) return std::nullopt;
  return parse_number(suffix.substr(1, 3));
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

  auto price = static_cast<int64_t>(*whole);
  for (size_t place = 0; place < kPriceDecimals; ++place) {
    price = price * 10 + (place < fraction.size() ? fraction[place] - '0' : 0);
  }
  return decimal->negative ? -price : price;
}

std::optional<int64_t> parse_timestamp_ms(std::string_view text) {
  if (text.size() < 17 || text[8] != '-' || text[11] != ':' || text[14] != ':') return std::nullopt;
  const auto digits = parse_number(text.substr(0, 8));
  const auto hours = parse_number(text.substr(9, 2));
  const auto minutes = parse_number(text.substr(12, 2));
  const auto seconds = parse_number(text.substr(15, 2));
  const auto milliseconds = parse_milliseconds(text.substr(17));
  if (!digits || !hours || !minutes || !seconds || !milliseconds) return std::nullopt;

  const chrono::year_month_day date(chrono::year(*digits / 10'000), chrono::month(*digits / 100 % 100),
                                    chrono::day(*digits % 100));
  if (!date.ok() || *hours > 23 || *minutes > 59 || *seconds > 60) return std::nullopt;
  const int64_t days = chrono::sys_days(date).time_since_epoch().count();
  return days * 86'400'000 + ((*hours * 60 + *minutes) * 60 + *seconds) * 1000 + *milliseconds;
}

char* write_number(char* out, uint64_t value) { return std::to_chars(out, out + kMaxNumberBytes, value).ptr; }

char* write_price(char* out, int64_t price) {
  out = write_number(out, price / kPriceScale);
  if (price % kPriceScale == 0) return out;
  *out++ = '.';
  out = write_padded(out, price % kPriceScale, kPriceDecimals);
  while (out[-1] == '0') --out;
  return out;
}

char* write_timestamp(char* out, int64_t unix_ms) {
  const chrono::year_month_day date(chrono::sys_days(chrono::days(unix_ms / 86'400'000)));
  const uint32_t of_day_ms = unix_ms % 86'400'000;
  out = write_padded(out, static_cast<int>(date.year()), 4);
  out = write_padded(out, static_cast<unsigned>(date.month()), 2);
  out = write_padded(out, static_cast<unsigned>(date.day()), 2);
  *out++ = '-';
  out = write_padded(out, of_day_ms / 3'600'000, 2);
  *out++ = ':';
  out = write_padded(out, of_day_ms / 60'000 % 60, 2);
  *out++ = ':';
  out = write_padded(out, of_day_ms / 1000 % 60, 2);
  *out++ = '.';
  return write_padded(out, of_day_ms % 1000, 3);
}

}  // namespace ccr::fix
