// Keeps a server that may be dying from being committed. A thread has a request from when input wakes it, or
// memory is refused it, until it waits again. The callback lasts for that long, and with it the epoch. So a
// crash undoes the whole request, and is blamed on its client. journal/dying-servers.md has the reasons.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

void begin_request(Thread& thread, ConnectionId client = kNoConnection);  // or the callback's own
void end_request(Thread& thread);
// Returns whom to blame again after it, unless it has a request.
std::optional<Suspect> begin_turn(const Thread& thread);
void end_turn(std::optional<Suspect> displaced);
bool does_any_await(Awaited what, bool has_request = false);
bool is_a_connection_to_blame();

// For the current thread.
void take_request_of(ConnectionId client);  // whose input it reads
void pass_request_to(Thread& woken);        // if it has one
void heed_refusals();                       // as it leaves off without waiting
void note_wait(Moment deadline);            // which mostly ends its request
void note_reply(ConnectionId to);           // or a dial
enum class Look : bool { kAtOneFile, kPoll };
void note_look(Look look);  // for input, whatever it finds. A few with no read between them count as a wait

// For callbacks.
inline bool has_open_requests() { return scratch().open_requests != 0; }
bool can_others_serve();   // than the threads that have a request
void finish_requests();    // runs threads until none has one, or those who wait have waited long enough
void run_without_input();  // for one slice, after a short nap if no thread is ready
void end_all_requests();

}  // namespace ccr::posix
