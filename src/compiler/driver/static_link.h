// Turns the arguments of an ordinary link into those of one with archives in place of shared libraries.
#pragma once

#include "compiler/driver/dynamic_program.h"

namespace ccr::driver {

struct Substitution {
  enum class Scope : uint8_t { kOwnLibraries, kAllLibraries };

  const Libraries& libraries;
  const DynamicProgram& program;
  // The loader also takes the parts of a library that nothing calls, and runs their constructors. But those
  // may clash, or need libraries that the program does not name. A sparing link takes them only for the
  // constructors of the program's own libraries.
  bool is_sparing = false;

  bool is_whole(const Library& library) const;
  // The archives come in the order of the loader's search, each once, so the link needs a group around them.
  Arguments apply(const Arguments& arguments, Scope scope, const TemporaryFolder& folder) const;
};

// How many arguments, from this one on, have no place in a static link. That includes the output's name.
size_t count_unwanted(const Argument& argument);
Arguments make_static(const Arguments& arguments);

}  // namespace ccr::driver
