// The real processes behind `fork`. A guest may start none, so one that links libc's function leaves a
// spawner behind before its sandbox closes. That has none of the guest's memory, and only starts and ends
// children. Each enters the same sandbox before it reads anything of the guest's.
#pragma once

namespace ccr::posix {

bool has_spawner();
// In this process of the guest's. The child copies the snapshot, and calls resume_as_child.
bool is_child_started();
void start_child_process();
void end_child_process();

}  // namespace ccr::posix
