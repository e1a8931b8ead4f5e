// The program's memory as of a fork: the image as it is now, and the old contents of each line that has been
// written since. Those are state, so any later primary can make the same snapshot again.
#pragma once

#include "posix/fork/old_lines.h"
#include "posix/fork/record_log.h"

namespace ccr::posix::snapshot {

// What a child's process needs to make its copy.
struct Parts {
  const PageBits* pages;  // the others are free, or hold files
  const RecordLog::Chunk* old_lines;
  size_t old_line_count;  // of two for one line, the first is right
};

bool take();  // false if the heap's free part is smaller than the copy would be
void drop();
void resume();  // in a new process; changes no state

bool includes(const void* page);
// Before each epoch closes. False if there is no snapshot, or it has just been lost for want of memory.
bool bring_up_to_date();
Parts parts();

}  // namespace ccr::posix::snapshot
