// What is left of requests whose threads have all waited: input that has no answer yet, threads that
// sleep or wait on the way, and handoffs to those that spin. Other input goes on meanwhile, but the epoch
// ends only after these, or their deadline. So a crash that they lead to is still undone. Nothing here
// outlasts an epoch. journal/dying-servers.md has the reasons.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

void note_unanswered(ConnectionId client);
void note_unseen_input(ConnectionId client);  // that no thread has read
void note_answered(ConnectionId client);
bool owes_answer(const Thread& thread);  // to the client whose input it last had

// For the current thread, whose request ends here if it has one.
void follow_wait(Moment deadline);
void follow_yield();
void follow_wake(Thread& woken);

void stop_following(Thread& thread);
bool has_loose_ends();
void blame_a_loose_end(const Thread& thread);  // its own, if it has one
Time end_of_wait_for_a_look();                 // until then more input may join that which no thread has seen
void tie_loose_ends();                         // in a callback, just before an epoch ends

}  // namespace ccr::posix
