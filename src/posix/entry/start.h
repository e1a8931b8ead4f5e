// Runs a new program until it has started. A restart gives up the old program only then, so whatever fails
// before that loses nothing. journal/when-a-start-ends.md has the reasons.
#pragma once

namespace ccr::posix {

enum class Start : bool { kFirst, kRestart };

void start_program(Start start);  // in a callback

}  // namespace ccr::posix
