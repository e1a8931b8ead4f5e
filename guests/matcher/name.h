// A CompID, ClOrdID or Account, held inside the record that it names.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "guests/matcher/store.h"

namespace ccr::matcher {

class Name {
 public:
  static constexpr size_t kMaxBytes = 64;

  static bool fits(std::string_view text) { return text.size() <= kMaxBytes; }
  static uint32_t hash(std::string_view text, uint64_t seed = 0) {
    return static_cast<uint32_t>(XXH3_64bits_withSeed(text.data(), text.size(), seed));
  }

  Name() = default;
  explicit Name(std::string_view text) { size_ = static_cast<uint8_t>(text.copy(bytes_.data(), kMaxBytes)); }

  std::string_view view() const { return {bytes_.data(), size_}; }
  const char* end() const { return bytes_.data() + size_; }

 private:
  uint8_t size_ = 0;
  std::array<char, kMaxBytes> bytes_;
};

// Stores a record up to the last used byte of its `name`.
template <typename Record>
void store_named(Record& to, const Record& value) {
  store_bytes(&to, &value, value.name.end() - reinterpret_cast<const char*>(&value));
}

}  // namespace ccr::matcher
