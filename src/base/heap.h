// Fits a daemon's heap to its work. Busy event loops get a pool of touched memory for their large buffers.
// And malloc is kept from holding on to what was freed: merges and resyncs run on threads that come and go,
// and by default each thread's arena stays as large as its hungriest user has made it.
#pragma once

#include "base/buffer_pool.h"
#include "base/time.h"

namespace ccr {

void limit_free_heap();  // for the whole process, before it has a second thread

// A thread's arena grows by one mprotect for each page that it has never had, and each of those waits for all
// who hold the process's mmap lock, such as a fill. This does it at once for 48 MiB, and takes no memory.
void widen_this_threads_arena();

// As malloc and free. On a thread that has asked for it, large buffers come from the pool while it has room.
void* allocate(size_t size);
void deallocate(void* memory);
// The whole pages in a part of one's own large buffer take no more memory, and may read as zeros.
void forget_pages(ByteView part);
void pool_this_threads_buffers();
const BufferPool& buffer_pool();

// One for the process. It also sizes the pool, by what those threads have lately asked for.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(size_t most_pooled = BufferPool::kMaxSize) : most_pooled_(most_pooled) {}

  // Takes each arena's lock in turn, so it must not run at a merge's low priority.
  void step(Time now);

 private:
  size_t most_pooled_;
  Time next_trim_{};
  Time counted_{};
  size_t most_wanted_ = 0;  // of the pool, since the last trim
};

}  // namespace ccr
