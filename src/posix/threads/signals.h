// The signals that a program sends itself, that its timers and pipes raise, or that come of `ccr signal`.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

constexpr SignalSet set_of(int signal) { return SignalSet{1} << (signal - 1); }
constexpr bool is_signal(int number) { return number >= 1 && number <= 64; }

siginfo_t make_signal(int signal, int code);
long send_signal(const siginfo_t& info, Thread* thread = nullptr);  // or to whichever does not block it
siginfo_t* find_pending_of_timer(int timer);

// Of a signal to the process. One that every thread blocks is for `sigwait` or a `signalfd` to take.
enum class Fate : uint8_t { kIgnored, kTaken, kFatal };
Fate fate_of(int signal);

bool wants_zombies();

// These are for the current thread.
SignalSet pending_signals();
SignalSet unheeded_signals();  // blocked or ignored
std::optional<siginfo_t> take_signal(SignalSet wanted);
void forget_pending_signals();
void block_signals_for_this_call(const SignalSet* set);  // if it is not null
void block_usual_signals();  // again, since none of the others has interrupted that call

// The handlers run outside the layer, and need not return. So the caller must own nothing.
enum class Handlers : uint8_t { kNone, kAllRestart, kSomeInterrupt };
Handlers run_handlers();

// Has `notice` called whenever a signal becomes pending.
void watch_signals(void (*notice)());

}  // namespace ccr::posix
