// Starts to fetch memory that will be written soon. It need not be valid.
#pragma once

#include <cstddef>

namespace ccr::load {

inline void prefetch(const void* start, size_t size) {
  constexpr size_t kCacheLine = 64;
  const auto* bytes = static_cast<const char*>(start);
  for (size_t offset = 0; offset < size; offset += kCacheLine) __builtin_prefetch(bytes + offset, 1);
  __builtin_prefetch(bytes + size - 1, 1);
}

}  // namespace ccr::load
