// The ELF notes that ccr-cc and ccr-c++ add to a program with a `main`. It has one of the first two.
// They are loaded, so that no kind of `strip` removes them. See docs/formats/program.md.
#pragma once

#include <cstdint>
#include <string_view>

namespace ccr::compiler {

inline constexpr char kGuestNote[] = "ccr.guest";          // the same program, linked as a guest
inline constexpr char kFailureNote[] = "ccr.failure";      // why it could not be, as text
inline constexpr char kLibrariesNote[] = "ccr.libraries";  // those that may change without another link

// FNV-1a, since the compilers are built with no library.
constexpr uint64_t fingerprint(std::string_view contents) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : contents) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

}  // namespace ccr::compiler
