// Gives an image huge pages before anything is in them. Collapsing memory that is in use would copy it, stall
// whoever touches it, and empty the page tables of the guest. See journal/huge-pages.md.
#pragma once

#include "base/huge_page.h"
#include "image/image.h"

namespace ccr::image {

// `address` is where the image's huge page `first` is mapped. Keeps what the memory holds.
void allocate_huge_pages(const Image& image, size_t first, size_t count, uint8_t* address);

// Keeps a few empty huge pages above an image that grows densely. A heap grows upward, so its next pages are
// then there already. Those that stay empty come to at most a sixteenth of the image. For one thread.
class Headroom {
 public:
  static constexpr size_t kMinPages = 2;
  static constexpr size_t kMaxPages = 16;

  bool extend(const Image& image);  // false if the image has not grown since the last call

 private:
  // These count huge pages.
  size_t front_ = 0;    // the first that was prepared, and is not full yet
  size_t end_ = 0;      // of all that have data
  size_t skipped_ = 0;  // prepared, and left behind before they were full
};

// The process's one thread for that tends the image from now on, for as long as it lasts.
Result<> keep_headroom(const std::shared_ptr<const Image>& image);

}  // namespace ccr::image
