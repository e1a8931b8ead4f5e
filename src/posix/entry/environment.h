// The program's environment. The callbacks that start it call these, before any of its code runs.
#pragma once

#include "posix/base/allocator.h"

namespace ccr::posix {

// KEY=VALUE by KEY, as --env has given them. A restart carries these on, and not what the program has set.
Map<String, String>& given_variables();
void import_environment();  // once the files are in place

}  // namespace ccr::posix
