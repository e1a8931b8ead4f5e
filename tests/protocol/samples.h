// Seeded inputs for the protocol's property tests.
#pragma once

#include <algorithm>
#include <random>

#include "base/bytes.h"

namespace ccr::protocol {

using Random = std::mt19937_64;

inline Bytes random_bytes(Random& random, size_t max_size) {
  Bytes bytes(random() % (max_size + 1));
  std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
  return bytes;
}

}  // namespace ccr::protocol
