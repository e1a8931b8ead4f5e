// What a request may have handed to threads that spin, or poll between short naps. Nothing wakes those, so
// any of them may have it. It is a loose end until each has been seen to wait again, and that once for each
// stage that it may pass. The scheduler calls these. journal/spinning.md has the reasons.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

void note_handoff(Suspect suspect);   // a connection's request has just ended
void pass_handoff_to(Thread& woken);  // from the current thread
enum class TurnEnd : uint8_t { kBlocks, kSpins, kCounts, kWorks };
void note_turn(Thread& thread, TurnEnd end);
bool is_a_nap(const Thread& thread, Moment deadline);  // its wait, which is about to begin or has
bool is_back_at_its_wait(const Thread& thread);
bool does_a_spinner_work();
void forget_handoffs_of(Thread& thread);  // which will not run again
void forget_handoffs();

inline bool has_handoffs() { return scratch().handoff_rounds != 0; }
bool may_have_handoff(const Thread& thread);

}  // namespace ccr::posix
