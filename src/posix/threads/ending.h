// How a program ends. Its threads stop for good, and the workload stays, with its files, until
// `ccr upgrade --restart`. That loses its memory, so it takes a status of 0 or an operator's wish. Any other
// end is a crash, which is undone. A program that ends as it starts fails that start.
#pragma once

namespace ccr::posix {

void note_started();
void note_asked_to_end();
bool is_asked_to_end();
long refuse_write();  // for lack of room. If it has just been asked to end, that end is then a crash
bool has_ended();
void report_ending();  // to the host, if it has ended

// For the current thread.
[[noreturn]] void exit_program(int status);
[[noreturn]] void die_of(int signal);

void kill_program();  // between threads, as SIGKILL does

}  // namespace ccr::posix
