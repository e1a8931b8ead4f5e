// What an upgrade carries over: all of a Matcher, as values, so that the next program may lay it out anew.
#pragma once

#include "guests/matcher/matcher.h"

namespace ccr::matcher {

void save_state(const Matcher& matcher);

// Into a new Matcher without a prefill. Throws std::bad_alloc, or std::runtime_error to refuse.
void load_state(Matcher& matcher, const Options& options);

}  // namespace ccr::matcher
