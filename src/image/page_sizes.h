// Chooses which parts of an empty image get huge pages while it is filled. A busy or virtual machine makes
// them more slowly than a fill writes, so a few threads make them well ahead of a run of dense blocks, and
// what they have not reached in time stays on small pages. Any thread may call it. See journal/huge-pages.md.
#pragma once

#include "image/mapped_image.h"

namespace ccr::image {

struct HugeRun {  // counts huge pages
  size_t first = 0;
  size_t count = 0;
};

class PageSizes {
 public:
  // Puts `count` huge pages at an address.
  using Allocate = std::function<void(uint8_t* address, size_t count)>;

  explicit PageSizes(const MappedImage& target);
  PageSizes(const MappedImage& target, Allocate allocate);
  ~PageSizes() { stop_guessing(); }

  // Before the block is written. True if it lies on a huge page, and so has no holes until they are punched.
  bool choose(BlockNumber block, bool dense);
  // Makes these now, as far as there is room, and returns once they are there.
  void reserve(HugeRun run);
  bool is_huge(BlockNumber block) const;
  void stop_guessing();  // for good, and reserving too; the threads end by themselves

 private:
  class Plan;

  const MappedImage& target_;
  const std::shared_ptr<Plan> plan_;
};

}  // namespace ccr::image
