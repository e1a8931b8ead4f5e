// `fork`, for one child at a time. It runs beside its parent in a process of its own, on a copy of the
// snapshot. A thread of the parent's, its proxy, makes its system calls and logs the answers. The snapshot
// and that log are state, and the process is not: after a failover it runs again from the fork, and gets the
// same answers, so no call is made twice.
#pragma once

#include "posix/threads/clocks.h"

namespace ccr::posix {

long fork_program(int id, int* childs_own_id);  // where the child wants to find it, or null
int running_child();                            // its id, or 0
long signal_child(int signal);
bool is_childs_proxy();         // the current thread
IntervalTimer* childs_alarm();  // if so
void abandon_child();           // as the program ends

[[noreturn]] void resume_as_child();  // in its process, once that has the snapshot
void keep_childs_snapshot();          // before an epoch ends

}  // namespace ccr::posix
