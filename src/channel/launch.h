// Runs a program with nothing of the host's but the given descriptors, and confined from its first
// instruction.
#pragma once

#include <string>
#include <vector>

#include "base/file.h"

namespace ccr::channel {

// `descriptors` become its 1, 2, and so on, but for any -1. Returns the id of a child of this thread.
Result<int> launch(const Path& program, const std::vector<std::string>& arguments,
                   std::initializer_list<int> descriptors);

}  // namespace ccr::channel
