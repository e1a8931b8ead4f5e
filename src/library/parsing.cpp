// strtol and its kin, which write an end pointer and errno. A guest can load no locale, so digits and spaces
// are ASCII's.
#include <cerrno>
#include <cstdlib>
#include <limits>

#include "library/replace.h"

namespace ccr::library {
namespace {

constexpr unsigned kMaxBase = 36;

unsigned digit_of(char symbol) {
  if (symbol >= '0' && symbol <= '9') return symbol - '0';
  const int letter = symbol | ('a' - 'A');
  return letter >= 'a' && letter <= 'z' ? letter - 'a' + 10 : kMaxBase;
}

template <typename Integer>
Integer parse_integer(const char* text, char** end, unsigned base) {
  if (base == 1 || base > kMaxBase) {
    errno = EINVAL;
    return 0;
  }
  const char* at = text;
  while (*at == ' ' || (*at >= '\t' && *at <= '\r')) ++at;
  const bool negative = *at == '-';
  if (negative || *at == '+') ++at;
  if ((base == 0 || base == 16) && at[0] == '0' && (at[1] == 'x' || at[1] == 'X') && digit_of(at[2]) < 16) {
    at += 2;
    base = 16;
  }
  if (base == 0) base = *at == '0' ? 8 : 10;

  const char* const digits = at;
  uint64_t magnitude = 0;
  bool too_large = false;
  for (unsigned digit = 0; (digit = digit_of(*at)) < base; ++at) {
    too_large |= __builtin_mul_overflow(magnitude, base, &magnitude);
    too_large |= __builtin_add_overflow(magnitude, digit, &magnitude);
  }
  if (end != nullptr) *end = const_cast<char*>(at == digits ? text : at);

  // As a magnitude, and as the result for a number beyond it.
  const uint64_t limit =
      uint64_t{std::numeric_limits<Integer>::max()} + (std::is_signed_v<Integer> && negative);
  if (too_large || magnitude > limit) {
    errno = ERANGE;
    return static_cast<Integer>(limit);
  }
  return static_cast<Integer>(negative ? -magnitude : magnitude);
}

template <typename Float>
Float parse_float(Float (*parse)(const char*, char**), const char* text, char** end) {
  return end == nullptr ? parse(text, nullptr) : parse(text, OnStack(end).get());
}

}  // namespace

CCR_REPLACE(strtol, int64_t, (const char* text, char** end, int base)) {
  return parse_integer<int64_t>(text, end, base);
}
CCR_REPLACE(strtoll, int64_t, (const char* text, char** end, int base)) {
  return parse_integer<int64_t>(text, end, base);
}
CCR_REPLACE(strtoul, uint64_t, (const char* text, char** end, int base)) {
  return parse_integer<uint64_t>(text, end, base);
}
CCR_REPLACE(strtoull, uint64_t, (const char* text, char** end, int base)) {
  return parse_integer<uint64_t>(text, end, base);
}

CCR_REPLACE(strtof, float, (const char* text, char** end)) { return parse_float(real_strtof, text, end); }
CCR_REPLACE(strtod, double, (const char* text, char** end)) { return parse_float(real_strtod, text, end); }
CCR_REPLACE(strtold, long double, (const char* text, char** end)) {
  return parse_float(real_strtold, text, end);
}

}  // namespace ccr::library
