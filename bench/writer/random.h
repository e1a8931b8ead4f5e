// Seeded draws, fast enough to fill 300 MB/s with a small part of a core.
#pragma once

#include <cstdint>

namespace ccr::writer {

class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {  // SplitMix64
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  // Each limit is from 1 to 2^32.
  uint64_t below(uint64_t limit) { return (next() >> 32) * limit >> 32; }
  // Small numbers are the likely ones: half of all draws fall in the first eighth.
  uint64_t skewed_below(uint64_t limit) {
    const uint64_t fraction = next() >> 32;
    return ((fraction * fraction >> 32) * fraction >> 32) * limit >> 32;
  }

 private:
  uint64_t state_;
};

}  // namespace ccr::writer
