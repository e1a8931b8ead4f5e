#include "channel/undo.h"

#include <fcntl.h>

#include <algorithm>
#include <bit>

namespace ccr::channel {
namespace {

bool restore_lines(const Child& child, const UndoLog& log) {
  const size_t count = log.dirty_count;
  const Result<Mapping> image = Mapping::map(child.image_fd(), child.page_count() * kPageSize);
  if (count > kPoolPages || !image) return false;
  for (size_t index = 0; index < count; ++index) {
    const DirtyPage dirty = log.dirty[index];
    if (dirty.page >= child.page_count()) return false;
    for (uint64_t lines = dirty.saved_lines; lines != 0; lines &= lines - 1) {
      const size_t offset = std::countr_zero(lines) * kLineSize;
      std::memcpy(image->data() + dirty.page * kPageSize + offset, log.pool[index] + offset, kLineSize);
    }
  }
  return true;
}

bool clear_freed_pages(const Child& child, const UndoLog& log) {
  const size_t count = log.freed_count;
  return count <= kMaxFreedRuns && std::all_of(log.freed, log.freed + count, [&](PageRun run) {
           return ::fallocate(child.image_fd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                              static_cast<off_t>(run.first * kPageSize),
                              static_cast<off_t>(run.count * kPageSize)) == 0;
         });
}

}  // namespace

bool undo_open_epoch(const Child& child, uint64_t ring_position) {
  const UndoLog& log = child.shared().undo;
  return log.ring_position.load() == ring_position ? restore_lines(child, log)
                                                   : clear_freed_pages(child, log);
}

}  // namespace ccr::channel
