#include "posix/threads/ending.h"

#include <sys/wait.h>

#include "guest/layer.h"
#include "posix/base/alarm.h"
#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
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

constexpr Duration kLookInterval = 20ms;
constexpr Duration kPatienceAtTheEnd = 30s;  // with a child or a thread that is saving

bool has_started;
int threads_without_room;
constinit std::optional<Reason> ending;
uint32_t status_or_signal;

void end(Reason how, int number) {
  ending = how;
  status_or_signal = number;
  stop_all_threads();
  abandon_child();
  report_ending();
}

// A signal's handler runs afterwards.
void nap() {
  const bool was_interrupted = std::exchange(current_thread().interrupted, false);
  block(after(kLookInterval));
  current_thread().interrupted |= was_interrupted;
}

bool does_another_run() {
  for (const Thread& thread : all_threads()) {
    if (&thread != &current_thread() && thread.state == Thread::State::kRunnable) return true;
  }
  return false;
}

// The program may have lost patience with them only because ccr made them wait.
void await_threads_without_room() {
  for (Moment limit = kAtOnce; threads_without_room != 0 || (now() < limit && does_another_run()); nap()) {
    if (threads_without_room != 0) limit = after(kPatienceAtTheEnd);
  }
}

// On Linux it would outlive its parent, and finish its save.
void await_child() {
  for (Thread& thread : all_threads()) {
    if (&thread != &current_thread()) stop_thread(thread);
  }
  descriptors() = {};
  for (const Moment limit = after(kPatienceAtTheEnd); running_child() != 0 && now() < limit;) nap();
}

// Many a server logs that its last save has failed, and ends all the same. To crash helps only while that
// undoes the signal too.
[[noreturn]] void end_in_thread(Reason how, int number) {
  await_threads_without_room();
  if (running_child() != 0 && is_asked_to_end()) await_child();
  if (has_setback()) report(Reason::kSetback);
  if (scratch().is_signal_uncommitted && (has_setback_since_asked() || runtime::was_refused_memory()))
    guest::die({"would have ended, though its last work had no room, descriptor or child"});
  end(how, number);
  yield();
  __builtin_unreachable();
}

}  // namespace

void note_started() { has_started = true; }

bool await_room() {
  if (!must_await_room()) return false;
  report(Reason::kAwaitsRoom);
  ++threads_without_room;
  nap();
  --threads_without_room;
  renew_request_to_end();
  return true;
}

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

bool ccr::guest::layer::await_room() {
  if (!posix::must_await_room() || posix::scratch().in_layer) return false;
  const posix::Uninterrupted meanwhile;
  return posix::await_room();
}

void ccr::guest::layer::before_destructors() {
  const posix::Uninterrupted meanwhile;
  if (!posix::scratch().is_child) posix::await_threads_without_room();
}

bool ccr::guest::layer::is_crash(int exit_status) {
  return !posix::scratch().is_child && posix::has_started && !posix::is_asked_to_end() &&
         (exit_status & UINT8_MAX) != 0;
}
