// A static link has one definition of each name, and chooses it by other rules than the loader: a strong one
// beats a weak one, and visibility and versions count for nothing. So a guest's link is compared with what
// the loader would do.
#pragma once

#include "compiler/driver/caught_calls.h"
#include "compiler/driver/static_link.h"

namespace ccr::driver {

struct Differences {
  std::optional<std::string> reason;  // for the first name that it binds otherwise
  CaughtCalls caught_calls;           // which another link can mend
};

// `map` is GNU ld's, in English, with --cref and --no-demangle.
Differences compare_with_loader(const std::string& map, const Substitution& link);

}  // namespace ccr::driver
