// Children that have ended, and the calls that wait for them.
#pragma once

namespace ccr::posix {

void note_childs_end(int id, int wait_status);
bool is_zombie(int id);

}  // namespace ccr::posix
