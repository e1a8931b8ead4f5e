// What a benchmark guest writes. Every workload uses plain stores, and the same seed gives the same writes.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace ccr::writer {

class Workload {
 public:
  virtual ~Workload() = default;
  // Does a little work, and returns how many pages that adds, on average, to those dirty in a 25 ms window.
  virtual double step() = 0;
};

struct Kind {
  std::string_view name;
  // The workload starts with about `resident_bytes` of state, as if it had been running for a while.
  std::unique_ptr<Workload> (*make)(uint64_t resident_bytes, uint64_t seed);
};

template <typename T>
std::unique_ptr<Workload> make(uint64_t resident_bytes, uint64_t seed) {
  return std::make_unique<T>(resident_bytes, seed);
}

// Each program defines this. The first is its default.
std::span<const Kind> kinds();

}  // namespace ccr::writer
