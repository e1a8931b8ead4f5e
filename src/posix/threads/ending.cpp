#include "posix/threads/ending.h"

#include <sys/wait.h>

#include "guest/layer.h"
#include "posix/base/alarm.h"
#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/files/tree.h"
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
constexpr Duration kPatienceAtTheEnd = 30s;  // with a child that is saving

bool has_started;
constinit std::optional<channel::Refusal> ending;

void end(Reason how, int number) {
  using enum channel::SaveRecord;
  stop_all_threads();
  abandon_child();
  if (has_setback()) report(Reason::kSetback);
  const auto record = has_setback() ? kSetback : root().holds_a_written_file() ? kClean : kNoFile;
  ending = {how, static_cast<uint16_t>(record), static_cast<uint32_t>(number)};
  report_ending();
}

// On Linux it would outlive its parent, and finish its save.
void await_child() {
  for (Thread& thread : all_threads()) {
    if (&thread != &current_thread()) stop_thread(thread);
  }
  descriptors() = {};
  for (const Moment limit = after(kPatienceAtTheEnd); running_child() != 0 && now() < limit;) {
    current_thread().interrupted = false;
    block(after(kLookInterval));
  }
}

// Many a server logs that its last save has failed, and ends all the same.
void crash_after_a_setback() {
  if (!is_asked_to_end() && has_setback())
    guest::die({"would have ended unasked, though ccr has denied it what a save may need"});
}

[[noreturn]] void end_in_thread(Reason how, int number) {
  if (running_child() != 0 && is_asked_to_end()) await_child();
  if (!is_asked_to_end()) abandon_child();
  crash_after_a_setback();
  if (!is_asked_to_end() && !root().holds_a_written_file())
    guest::die({"would have ended unasked, though it has written no file"});
  end(how, number);
  yield();
  __builtin_unreachable();
}

}  // namespace

void note_started() { has_started = true; }

bool has_ended() { return ending.has_value(); }

void report_ending() {
  if (ending) report(*ending);
}

void exit_program(int status) {
  if (scratch().is_child) end_as_child(W_EXITCODE(status & UINT8_MAX, 0));
  if (!has_started || guest::layer::is_crash(status)) guest::die(Cause::kExit, status);
  end_in_thread(Reason::kExited, status & UINT8_MAX);
}

void die_of(int signal) {
  if (scratch().is_child) end_as_child(signal);
  if (!is_asked_to_end() || (kFaults & set_of(signal)) != 0) guest::die(Cause::kSignal, signal);
  end_in_thread(Reason::kKilled, signal);
}

void kill_program() { end(Reason::kKilled, SIGKILL); }

}  // namespace ccr::posix

void ccr::guest::layer::before_destructors() {
  if (!posix::scratch().is_child && posix::has_started) posix::crash_after_a_setback();
}

bool ccr::guest::layer::is_crash(int exit_status) {
  return !posix::scratch().is_child && posix::has_started && !posix::is_asked_to_end() &&
         (exit_status & UINT8_MAX) != 0;
}
