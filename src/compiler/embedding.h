// What ccr-cc and ccr-c++ add to a program with a `main`, and to its guest.
#pragma once

// The guest's table for dlsym, if it calls that. Each entry is a pointer to a name, and its address or 0. One
// with no name ends it.
#define CCR_EXPORTS_SYMBOL "__ccr_exports"

namespace ccr::compiler {

// The program has one of these ELF notes. They are loaded, so that no kind of `strip` removes them. See
// docs/formats/program.md.
inline constexpr char kGuestNote[] = "ccr.guest";      // the same program, linked as a guest
inline constexpr char kFailureNote[] = "ccr.failure";  // why it could not be, as text

}  // namespace ccr::compiler
