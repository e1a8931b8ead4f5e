// The few pages by which an image changes its size or its program while it keeps its heap. The calls block.
#pragma once

#include "channel/image_layout.h"
#include "image/image.h"

namespace ccr::copy {

struct ImagePatch {
  std::shared_ptr<const image::Image> source;
  std::vector<PageNumber> pages;  // to take from it, in rising order

  // `changed` is at least as large as `old`, and lacks the contents of the old heap: zeros there mean that
  // the old page stays. The runtime's page is always taken, since a paused guest may still write it. Nothing
  // before `first` is.
  static Result<ImagePatch> between(const image::Image& old, std::shared_ptr<const image::Image> changed,
                                    const channel::ImageLayout& old_layout, PageNumber first);
  Result<> apply_to(image::Image& image) const;
};

}  // namespace ccr::copy
