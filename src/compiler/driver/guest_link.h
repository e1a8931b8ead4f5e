// What the driver changes in a command that links the guest runtime.
#pragma once

#include "compiler/driver/command_line.h"
#include "compiler/driver/toolchain.h"

namespace ccr::driver {

bool links_runtime(const Arguments& arguments);

// These choose another linker than GNU ld, or change only how fast it is and how small its output.
bool is_for_another_linker(const Argument& argument);

// Links an archive of replacements (library/replace.h). They must come before all that they replace.
Words replacements(const Toolchain& tools, const std::string& name);

// The whole command, with the instrumented library code and GNU ld. Most of it is in a file in `folder`.
// An archive in `stand_ins` takes the place of the system's or ccr's of that name.
Words guest_link_command(const Toolchain& tools, Arguments arguments, const TemporaryFolder& folder,
                         const std::optional<Path>& stand_ins = {});

}  // namespace ccr::driver
