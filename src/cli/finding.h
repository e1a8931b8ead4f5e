// What one check of `ccr doctor` has found. Plain values.
#pragma once

#include <cstdint>
#include <string>

namespace ccr::cli {

struct Finding {
  enum class Level : uint8_t { kGood, kWarning, kFailure };
  Level level;
  std::string text;
  std::string fix;
};

inline Finding good(std::string text) { return {Finding::Level::kGood, std::move(text)}; }
inline Finding warning(std::string text, std::string fix) {
  return {Finding::Level::kWarning, std::move(text), std::move(fix)};
}
inline Finding failure(std::string text, std::string fix) {
  return {Finding::Level::kFailure, std::move(text), std::move(fix)};
}

}  // namespace ccr::cli
