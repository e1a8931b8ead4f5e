// The runtime's own of the functions that the standard library's inline code calls: see bulk_stores.h. They
// read through volatile, or the compiler would make a call of each loop.
#include <cstdint>

#include "guest/libc.h"

// NOLINTBEGIN(bugprone-reserved-identifier): no guest may have these names
extern "C" {

int __ccr_own_memcmp(const uint8_t* first, const uint8_t* second, size_t size) {
  using Word [[gnu::may_alias, gnu::aligned(1)]] = const volatile uint64_t;
  if (ccr::guest::libc::memcmpeq(first, second, size) == 0) return 0;
  size_t same = 0;
  while (same + sizeof(Word) <= size &&
         *reinterpret_cast<Word*>(first + same) == *reinterpret_cast<Word*>(second + same))
    same += sizeof(Word);
  while (same + 1 < size && first[same] == second[same]) ++same;
  return first[same] - second[same];
}

const volatile void* __ccr_own_memchr(const volatile uint8_t* bytes, int value, size_t size) {
  for (; size > 0; --size, ++bytes) {
    if (*bytes == static_cast<uint8_t>(value)) return bytes;
  }
  return nullptr;
}

size_t __ccr_own_strlen(const volatile char* text) {
  size_t size = 0;
  while (text[size] != '\0') ++size;
  return size;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier)
