// What the bits of cpu_features() are called.
#pragma once

#include <cpuid.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

// The lowest bits, by the compiler's names. Hosts compare masks, so a feature keeps its place for ever.
#define CCR_CPU_FEATURES(EACH)                                                                            \
  EACH("sse3"), EACH("ssse3"), EACH("sse4.1"), EACH("sse4.2"), EACH("popcnt"), EACH("avx"), EACH("avx2"), \
      EACH("fma"), EACH("fma4"), EACH("bmi"), EACH("bmi2"), EACH("aes"), EACH("pclmul"), EACH("avx512f"), \
      EACH("avx512vl"), EACH("avx512bw"), EACH("avx512dq"), EACH("avx512cd"), EACH("avx512vbmi"),         \
      EACH("avx512vbmi2"), EACH("avx512ifma"), EACH("avx512vnni"), EACH("gfni"), EACH("vpclmulqdq")

namespace ccr::channel {

inline constexpr std::string_view kCpuLacks = "CPU lacks ";  // in every refusal that names features

struct CpuFeature {
  std::string_view name;
  uint64_t bit;
};

inline std::vector<CpuFeature> known_cpu_features() {
  std::vector<CpuFeature> all;
  for (const std::string_view name : {CCR_CPU_FEATURES(std::string_view)})
    all.push_back({name, uint64_t{1} << all.size()});
  for (const auto& [name, bit] : {CpuFeature{"sha", 1},
                                  {"rdseed", bit_RDSEED},
                                  {"adx", bit_ADX},
                                  {"movbe", bit_MOVBE},
                                  {"rdrand", bit_RDRND}})
    all.push_back({name, bit << 32});
  return all;
}

inline uint64_t cpu_feature_named(std::string_view name) {  // or 0
  const std::vector<CpuFeature> all = known_cpu_features();
  const auto found = std::ranges::find(all, name, &CpuFeature::name);
  return found != all.end() ? found->bit : 0;
}

inline std::string name_cpu_features(uint64_t mask) {
  std::string names;
  for (const auto& [name, bit] : known_cpu_features()) {
    if ((mask & bit) != 0) names.append(names.empty() ? "" : ", ").append(name);
  }
  return names.empty() ? "features that only a later ccr knows" : names;
}

}  // namespace ccr::channel
