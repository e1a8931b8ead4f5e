// Every write to the matcher's state goes through here. The stack is not state, and is written directly.
#pragma once

#include <ccr/guest.h>

#include <cstring>
#include <type_traits>

namespace ccr::matcher {

enum class StoreMode : uint8_t { kPlain, kDeclared };

// Plain until the matcher has started, because a prefill writes whole pages.
inline StoreMode store_mode = StoreMode::kPlain;

inline void store_bytes(void* to, const void* from, size_t size) {
  if (store_mode == StoreMode::kDeclared) {
    ccr_store(to, from, size);
  } else {
    std::memmove(to, from, size);
  }
}

template <typename T>
void store(T& to, const std::type_identity_t<T>& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  // NOLINTNEXTLINE(bugprone-sizeof-expression): T may be a pointer
  store_bytes(static_cast<void*>(&to), static_cast<const void*>(&value), sizeof(T));
}

}  // namespace ccr::matcher
