#include "base/units.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <optional>
#include <span>

namespace ccr {
namespace {

constexpr long double kLargest = 9e18L;  // fits a signed 64-bit count

struct Quantity {
  long double number = 0;
  std::string unit;  // without spaces
};

struct Unit {
  std::string_view name;
  double scale;
};

constexpr std::array<Unit, 6> kTimeUnits{
    {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}}};
constexpr std::array<Unit, 4> kOtherTimeUnits{{{"ns", 1}, {"µs", 1e3}, {"sec", 1e9}, {"m", 60e9}}};

std::string lower_case(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return text;
}

std::optional<Quantity> split(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t")));
  const std::string digits(text.substr(0, text.find_first_not_of("0123456789.")));
  char* end = nullptr;
  Quantity quantity{std::strtold(digits.c_str(), &end), std::string(text.substr(digits.size()))};
  if (digits.empty() || *end != '\0') return std::nullopt;
  std::erase_if(quantity.unit, [](unsigned char letter) { return std::isspace(letter) != 0; });
  return quantity;
}

bool take_suffix(std::string& text, std::string_view suffix) {
  if (!lower_case(text).ends_with(suffix)) return false;
  text.resize(text.size() - suffix.size());
  return true;
}

// Of "", "k", "Mi" and so on. `base` applies where there is no "i".
std::optional<long double> prefix_scale(std::string prefix, long double base) {
  if (prefix.empty()) return 1;
  if (take_suffix(prefix, "i")) base = 1024;
  const size_t power = std::string_view("kmgtp").find(lower_case(prefix));
  if (prefix.size() != 1 || power == std::string_view::npos) return std::nullopt;
  return std::pow(base, power + 1);
}

std::optional<long double> size_scale(std::string unit) {
  const bool decimal = take_suffix(unit, "b");
  return prefix_scale(unit, decimal ? 1000 : 1024);
}

// Links are named in bits, so only a capital B means bytes.
std::optional<long double> rate_scale(std::string unit) {
  if (!take_suffix(unit, "/s") && lower_case(unit).ends_with("bps")) take_suffix(unit, "ps");
  const bool bytes = unit.ends_with('B');
  if (unit.empty()) return std::nullopt;
  if (!take_suffix(unit, "bits") && !take_suffix(unit, "bit")) take_suffix(unit, "b");
  const std::optional<long double> scale = prefix_scale(unit, 1000);
  return scale && !bytes ? *scale / 8 : scale;
}

std::optional<long double> time_scale(const std::string& unit) {
  for (const auto units : {std::span<const Unit>(kTimeUnits), std::span<const Unit>(kOtherTimeUnits)}) {
    const auto found = std::ranges::find(units, lower_case(unit), &Unit::name);
    if (found != units.end()) return found->scale;
  }
  return std::nullopt;
}

template <typename Scale>
Result<uint64_t> parse(std::string_view text, Scale scale_of, std::string_view expected) {
  const std::optional<Quantity> quantity = split(text);
  const std::optional<long double> scale = quantity ? scale_of(quantity->unit) : std::nullopt;
  if (!scale) return fail("'{}' is not {}", text, expected);
  const long double value = quantity->number * *scale;
  if (value > kLargest) return fail("'{}' is too large", text);
  return std::llround(value);
}

std::string format(double value, std::span<const Unit> units) {
  const Unit* unit = units.data();
  for (const Unit& larger : units) unit = value >= larger.scale ? &larger : unit;
  value /= unit->scale;
  const double precision = value < 10 ? 100 : value < 100 ? 10 : 1;
  return fmt::format("{:g}{}", std::round(value * precision) / precision, unit->name);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  return parse(text, size_scale, "a size such as 512MiB or 16GiB");
}

Result<uint64_t> parse_rate(std::string_view text) {
  return parse(text, rate_scale, "a rate such as 25Gbit or 300MB/s");
}

Result<Duration> parse_duration(std::string_view text) {
  return Duration(CCR_TRY(parse(text, time_scale, "a duration such as 25ms or 10s")));
}

std::string format_size(uint64_t bytes) {
  constexpr std::array<Unit, 5> kUnits{
      {{"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}}};
  return format(static_cast<double>(bytes), kUnits);
}

std::string format_byte_rate(double bytes_per_second) {
  constexpr std::array<Unit, 4> kUnits{{{"B/s", 1}, {"kB/s", 1e3}, {"MB/s", 1e6}, {"GB/s", 1e9}}};
  return format(bytes_per_second, kUnits);
}

std::string format_bit_rate(double bytes_per_second) {
  constexpr std::array<Unit, 4> kUnits{{{"bit", 1}, {"kbit", 1e3}, {"Mbit", 1e6}, {"Gbit", 1e9}}};
  return format(bytes_per_second * 8, kUnits);
}

std::string format_duration(Duration duration) {
  return format(static_cast<double>(duration.count()), kTimeUnits);
}

}  // namespace ccr
