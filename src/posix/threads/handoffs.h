// What a request may have handed to threads that spin. Nothing wakes those, so any of them may have it. It is
// a loose end until each has been seen to wait again, and that once for each stage that it may pass. The
// scheduler calls these. journal/spinning.md has the reasons.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

void note_handoff();                  // a connection's request has just ended
void pass_handoff_to(Thread& woken);  // from the current thread
void note_turn(Thread& thread, bool has_waited);
void forget_handoffs_of(Thread& thread);  // which will not run again
void forget_handoffs();

inline bool has_handoffs() { return scratch().handoff_rounds != 0; }

}  // namespace ccr::posix
