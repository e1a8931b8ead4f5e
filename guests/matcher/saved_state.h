// What an upgrade carries over: all of a Matcher, as values, so that the next program may lay it out anew.
#pragma once

#include <functional>

#include "guests/matcher/matcher.h"

namespace ccr::matcher {

void save_state(const Matcher& matcher);

// Into the Matcher that `make` gives, for options with the saved history's size and no prefill. Throws
// std::bad_alloc, or std::runtime_error to refuse.
Matcher* load_state(Options options, const std::function<Matcher*(const Options&)>& make);

}  // namespace ccr::matcher
