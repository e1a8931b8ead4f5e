// Turns the arguments of an ordinary link into those of a static one, with no output named.
#pragma once

#include "compiler/driver/shared_libraries.h"

namespace ccr::driver {

struct StaticLink {
  Arguments arguments;
  Libraries replaced;  // by archives, which may not exist
};

StaticLink make_static(const Toolchain& tools, const Arguments& arguments);

// The loader also takes the parts of a library that nothing calls, and runs their constructors.
Arguments with_whole_libraries(StaticLink link);

}  // namespace ccr::driver
