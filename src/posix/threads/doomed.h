// A thread that has served a client may be committed on its way to a crash. If others can serve, the crash
// is blamed on a connection that stands for that thread. When the host aborts that one, the thread never runs
// again, as if Linux never scheduled it.
#pragma once

#include "posix/threads/thread.h"

namespace ccr::posix {

void blame_own_crash_on(const Thread& thread);  // if that may be, for a turn without a request
// The client that the aborted connection's thread last served, or kNoConnection if it stands for none.
ConnectionId stop_doomed_thread(ConnectionId aborted);

// The host blames only connections of a slot that it knows.
void note_route(ConnectionId route);
void note_closed_slot(ConnectionId member);

}  // namespace ccr::posix
