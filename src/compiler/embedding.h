// What ccr-cc and ccr-c++ add to a program with a `main`, and to its guest.
#pragma once

#include <cstdint>
#include <string_view>

// The guest's table for dlsym, if it calls that. Each entry is a pointer to a name, and its address or 0. One
// with no name ends it.
#define CCR_EXPORTS_SYMBOL "__ccr_exports"

namespace ccr::compiler {

// The program has one of the first two ELF notes. They are loaded, so that no kind of `strip` removes them.
// See docs/formats/program.md.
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
