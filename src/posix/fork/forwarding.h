// The system calls of a child, in its own process. Its copy of the layer answers those about its memory and
// its handlers. Its parent makes those about files and time, and all others fail.
#pragma once

namespace ccr::posix {

void define_childs_calls(int id);
long refuse_in_child();
[[noreturn]] void end_as_child(int wait_status);

}  // namespace ccr::posix
