// Gathers the blocks of a whole image into a manifest. The threads are those of image::BlockSink.
#pragma once

#include "image/blocks.h"
#include "witness/image_file.h"

namespace ccr::witness {

class Fill {
 public:
  Fill(const protocol::Member& member, const protocol::Spec& spec, std::shared_ptr<ImageFile> image);

  void seed(const protocol::Checkpoint& start, protocol::Index version = 0);  // as in Extent
  Result<> put(const image::BlockRun& run, Pace& pace);
  void catch_up(protocol::Index index) { manifest_.exact_from = std::max(manifest_.exact_from, index); }
  Result<Manifest> finish();  // its blocks are durable on return

 private:
  Result<> claim(const image::BlockRun& run);

  const std::shared_ptr<ImageFile> image_;
  std::mutex mutex_;
  Manifest manifest_;
  protocol::Index version_ = 0;
  std::vector<bool> arrived_;
};

}  // namespace ccr::witness
