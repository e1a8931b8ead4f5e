// What the bits of cpu_features() are called.
#pragma once

#include <cpuid.h>

#include <cstdint>
#include <string>

// The lowest bits, by the compiler's names. Hosts compare masks, so a feature keeps its place for ever.
#define CCR_CPU_FEATURES(EACH)                                                                            \
  EACH("sse3"), EACH("ssse3"), EACH("sse4.1"), EACH("sse4.2"), EACH("popcnt"), EACH("avx"), EACH("avx2"), \
      EACH("fma"), EACH("fma4"), EACH("bmi"), EACH("bmi2"), EACH("aes"), EACH("pclmul"), EACH("avx512f"), \
      EACH("avx512vl"), EACH("avx512bw"), EACH("avx512dq"), EACH("avx512cd"), EACH("avx512vbmi"),         \
      EACH("avx512vbmi2"), EACH("avx512ifma"), EACH("avx512vnni"), EACH("gfni"), EACH("vpclmulqdq")

namespace ccr::channel {

inline std::string name_cpu_features(uint64_t mask) {
  std::string names;
  const auto add = [&](uint64_t is_set, std::string_view name) {
    if (is_set != 0) names.append(names.empty() ? "" : ", ").append(name);
  };
  int bit = 0;
  for (const std::string_view name : {CCR_CPU_FEATURES(std::string_view)}) add((mask >> bit++) & 1, name);
  const uint64_t others = mask >> 32;
  add(others & 1, "sha");
  add(others & bit_RDSEED, "rdseed");
  add(others & bit_ADX, "adx");
  add(others & bit_MOVBE, "movbe");
  add(others & bit_RDRND, "rdrand");
  return names.empty() ? "features that only a later ccr knows" : names;
}

}  // namespace ccr::channel
