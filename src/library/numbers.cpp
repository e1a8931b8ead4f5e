// libstdc++'s conversions between a double and text. Those of integers are in its headers.
#include <algorithm>
#include <charconv>

#include "library/replace.h"

namespace ccr::library {
namespace {

template <typename Format>
std::to_chars_result format_number(char* first, char* last, Format format) {
  if (!may_be_state(first)) return format(first, last);
  char text[512];
  const auto [end, error] = format(text, text + std::min<size_t>(last - first, sizeof text));
  if (error != std::errc()) return format(first, last);
  return {std::copy(text, end, first), error};
}

}  // namespace

CCR_REPLACE_SYMBOL(_ZSt8to_charsPcS_d, std::to_chars_result, shortest,
                   (char* first, char* last, double value)) {
  return format_number(first, last, [&](char* to, char* end) { return real_shortest(to, end, value); });
}
CCR_REPLACE_SYMBOL(_ZSt8to_charsPcS_dSt12chars_format, std::to_chars_result, styled,
                   (char* first, char* last, double value, std::chars_format style)) {
  return format_number(first, last, [&](char* to, char* end) { return real_styled(to, end, value, style); });
}
CCR_REPLACE_SYMBOL(_ZSt8to_charsPcS_dSt12chars_formati, std::to_chars_result, rounded,
                   (char* first, char* last, double value, std::chars_format style, int digits)) {
  return format_number(first, last,
                       [&](char* to, char* end) { return real_rounded(to, end, value, style, digits); });
}

CCR_REPLACE_SYMBOL(_ZSt10from_charsPKcS0_RdSt12chars_format, std::from_chars_result, from_chars,
                   (const char* first, const char* last, double* value, std::chars_format style)) {
  return real_from_chars(first, last, OnStack(value).get(), style);
}

// How `stream >> number` stores a double.
CCR_REPLACE_SYMBOL(_ZSt14__convert_to_vIdEvPKcRT_RSt12_Ios_IostateRKP15__locale_struct, void, convert,
                   (const char* text, double* value, void* state, const void* locale)) {
  real_convert(text, OnStack(value).get(), state, locale);
}

}  // namespace ccr::library
