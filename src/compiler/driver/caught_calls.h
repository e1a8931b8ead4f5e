// A program's --wrap catches only its own calls, but in a static link also those within libc. So its guest
// takes copies of the system's archives, in which those go to the real function.
#pragma once

#include "compiler/driver/symbols.h"

namespace ccr::driver {

using CaughtCalls = std::map<Path, std::map<std::string, Names>>;  // by archive, and then by member

// Returns a folder with the copies, under their own names. One that cannot be made is left as it was.
Path free_caught_calls(const CaughtCalls& calls, const TemporaryFolder& folder);

}  // namespace ccr::driver
