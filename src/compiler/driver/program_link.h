// Links a program with a `main` three times: as it was asked for, to learn what the loader would do; as a
// guest that does the same; and with that guest inside, from the same archives of its own libraries.
#pragma once

#include "compiler/driver/command_line.h"
#include "compiler/driver/toolchain.h"

namespace ccr::driver {

bool links_program(const Arguments& arguments);

// `arguments` are `words`, parsed. If there can be no guest, it links as it was asked to, with the reason
// inside, and returns that link's status: a build must go on as it would without ccr.
int link_program(const Toolchain& tools, const Words& words, const Arguments& arguments);

}  // namespace ccr::driver
