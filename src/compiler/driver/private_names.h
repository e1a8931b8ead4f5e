// A name that a shared library does not export is its own. In a static link all archives share their names,
// so that takes a copy of each in which those are unique.
#pragma once

#include "compiler/driver/dynamic_program.h"

namespace ccr::driver {

// Nothing can rename the symbols of a thin archive, or of one for LTO. This gives each an ordinary copy.
void make_archives_ordinary(const Toolchain& tools, Libraries& libraries, const TemporaryFolder& folder);

// Sets each library's `linked`, and takes the renamed symbols out of `of_archive`.
void keep_names_private(Libraries& libraries, const DynamicProgram& program, const TemporaryFolder& folder);

}  // namespace ccr::driver
