// Seeded draws. The distributions are written out because the standard library's differ between vendors.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>

namespace ccr::load {

class Random {
 public:
  // Streams that differ in any argument are independent.
  Random(uint32_t seed, uint32_t server, uint32_t purpose) {
    std::seed_seq sequence{seed, server, purpose};
    engine_.seed(sequence);
  }

  double fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }  // in [0, 1)
  uint64_t below(uint64_t limit) { return static_cast<uint64_t>(fraction() * static_cast<double>(limit)); }
  bool chance(double probability) { return fraction() < probability; }
  double exponential(double mean) { return -mean * std::log(1 - fraction()); }

 private:
  std::mt19937_64 engine_;
};

// Ranks below `count`, each about as likely as (rank + 1) to the power of -exponent. The exponent is not 1.
class Skew {
 public:
  Skew(uint32_t count, double exponent)
      : count_(count), root_(1 / (1 - exponent)), span_(std::pow(count + 1, 1 - exponent) - 1) {}

  uint32_t draw(Random& random) const {
    return std::min(static_cast<uint32_t>(std::pow(1 + span_ * random.fraction(), root_) - 1), count_ - 1);
  }

 private:
  uint32_t count_;
  double root_;
  double span_;
};

}  // namespace ccr::load
