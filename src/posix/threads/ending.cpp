#include "posix/threads/ending.h"

#include <sys/wait.h>

#include "guest/layer.h"
#include "posix/base/alarm.h"
#include "posix/base/calls.h"
#include "posix/fork/child.h"
#include "posix/fork/forwarding.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

using Cause = channel::LastWords::Cause;

// These come of a bug, even in a program that has been asked to end.
constexpr SignalSet kFaults = set_of(SIGABRT) | set_of(SIGSEGV) | set_of(SIGBUS) | set_of(SIGFPE) |
                              set_of(SIGILL) | set_of(SIGTRAP) | set_of(SIGSYS) | set_of(SIGPIPE);

// A program may decline to end. A failure long after that is a crash, which keeps its memory.
constexpr Duration kRequestLasts = 1min;

bool has_started;
constinit Moment asked_to_end_until{};
constinit std::optional<Reason> ending;
uint32_t status_or_signal;

void end(Reason how, int number) {
  ending = how;
  status_or_signal = number;
  stop_all_threads();
  abandon_child();
  report_ending();
}

// Many a server logs that its last save has failed, and ends all the same. To crash helps only while that
// undoes the signal too.
[[noreturn]] void end_in_thread(Reason how, int number) {
  if (scratch().is_signal_uncommitted && (scratch().was_refused_a_write || runtime::was_refused_memory()))
    guest::die({"would have ended, though there was no room for its last work"});
  end(how, number);
  yield();
  __builtin_unreachable();
}

}  // namespace

void note_started() { has_started = true; }

void note_asked_to_end() {
  asked_to_end_until = after(kRequestLasts);
  scratch().is_signal_uncommitted = true;
  scratch().was_refused_a_write = false;
}

long refuse_write() {
  scratch().was_refused_a_write = true;
  return refuse(ENOSPC, Reason::kFilesFull);
}

bool is_asked_to_end() { return now() < asked_to_end_until; }
bool has_ended() { return ending.has_value(); }

void report_ending() {
  if (ending) report(*ending, status_or_signal);
}

void exit_program(int status) {
  if (scratch().is_child) end_as_child(W_EXITCODE(status & UINT8_MAX, 0));
  if (!has_started || guest::layer::is_crash(status) || (runtime::was_refused_memory() && !is_asked_to_end()))
    guest::die(Cause::kExit, status);
  end_in_thread(Reason::kExited, status & UINT8_MAX);
}

void die_of(int signal) {
  if (scratch().is_child) end_as_child(signal);
  if (!is_asked_to_end() || (kFaults & set_of(signal)) != 0) guest::die(Cause::kSignal, signal);
  end_in_thread(Reason::kKilled, signal);
}

void kill_program() { end(Reason::kKilled, SIGKILL); }

}  // namespace ccr::posix

bool ccr::guest::layer::is_crash(int exit_status) {
  return !posix::scratch().is_child && posix::has_started && !posix::is_asked_to_end() &&
         (exit_status & UINT8_MAX) != 0;
}
