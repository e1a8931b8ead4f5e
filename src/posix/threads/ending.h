// How a program ends. Its threads stop for good, and the workload stays, with its files, until
// `ccr upgrade --restart`. That loses its memory, so it takes an operator's wish, or a status of 0 with no
// setback. Any other end is a crash, which is undone. A program that ends as it starts fails that start.
#pragma once

#include "posix/base/setbacks.h"

namespace ccr::posix {

void note_started();
bool has_ended();
void report_ending();  // to the host, if it has ended

// For the current thread.
[[noreturn]] void exit_program(int status);
[[noreturn]] void die_of(int signal);

void kill_program();  // between threads, as SIGKILL does

}  // namespace ccr::posix
