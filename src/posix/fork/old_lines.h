// Collects the tracker's pre-images for a snapshot, each line's first one only. They are not state yet, since
// the tracker may give them up in the fault handler, where the heap cannot be used.
#pragma once

#include "base/page.h"

namespace ccr::posix {

struct OldLine {
  uint64_t offset;  // in the image
  uint8_t bytes[kLineSize];
};

using PageBits = uint64_t;  // an array of these has a bit for each page of the image

inline bool has_page(const PageBits* pages, PageNumber page) {
  return (pages[page / 64] >> page % 64 & 1) != 0;
}

namespace old_lines {

void prepare();  // before the sandbox closes

// Free pages keep their contents until stop(), since clearing one leaves no pre-image.
void start(const PageBits* pages);   // as of this moment, which may be in mid-epoch
void resume(const PageBits* pages);  // in a new process, which may collect a line once more
void stop();

// The next that is not taken yet, or null. It lasts until the next call.
const OldLine* take();
bool have_overflowed();

}  // namespace old_lines
}  // namespace ccr::posix
