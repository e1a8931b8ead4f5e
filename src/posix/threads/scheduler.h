// Runs the program's threads in turn, inside the guest's callbacks. A callback ends when all of them wait, or
// when its slice is used up and none has a request. Those that still want to run then are busy, and get
// slices of their own.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

// For callbacks.
void give_request_to_ready_threads();
void run_ready_threads();
void run_busy_thread();
void schedule_next_turn();  // last in each that has run a thread
bool has_busy_threads();
bool is_idle();
void stop_thread(Thread& thread);  // another, for good
void stop_all_threads();           // for good; the current one runs until it waits or yields

void make_ready(Thread& thread);  // a new one
void wake(Thread& thread);        // if it is blocked
void interrupt(Thread& thread);

// The rest are for the current thread.
// 0 if it was woken, and should look again at what it waits for. Otherwise -ETIMEDOUT or -EINTR.
long block(Moment deadline, Awaited awaited = Awaited::kOther);
void yield();     // until the next callback
void give_way();  // to the threads that are ready
[[noreturn]] void end_current_thread();

inline bool is_slice_over() { return scratch().ticks_left == 0; }
inline bool is_in_busy_slice() { return scratch().slice_end != 0ns; }
void note_time(Moment time);  // which it has read anyway
void note_fruitless_call();   // on one file. These two yield after a few in a row
void note_empty_poll();
inline void note_progress() { scratch().fruitless_polls = 0; }

// How long it has run. What came before the program first asked that of any thread is sampled by ticks.
Duration time_run(Thread& thread);

}  // namespace ccr::posix
