// Tells the host when clients have waited for --hang-limit, and nobody has been answered. What keeps them
// waiting has been committed, so it cannot be undone, and may yet come to an end.
#pragma once

namespace ccr::posix {

void note_interest_in_clients();  // the program reads, or looks for input
void note_service();              // it sends
void note_lock_waiters(int change);

void watch_for_neglect(bool is_input_unread);  // in each callback that has run a thread

}  // namespace ccr::posix
