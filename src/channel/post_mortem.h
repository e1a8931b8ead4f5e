// What can be learnt from a guest that has crashed. None of it is trusted.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "channel/crash_stack.h"

namespace ccr::channel {

struct Remains {
  explicit Remains(Shared& shared);

  std::optional<CrashStack> stack;
  Bytes input;  // what ccr_on_data was given, if it crashed there
};

// The guest's functions, innermost first, or their addresses if the program is stripped. Blocks.
std::vector<std::string> backtrace(const CrashStack& stack, const Path& program);

}  // namespace ccr::channel
