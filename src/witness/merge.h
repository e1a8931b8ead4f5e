// One merge: it folds a stretch of the log into the image. The Merger's thread owns it, and the calls block.
//
// It writes the changed blocks to free space, and then replaces the manifest. With too little room for them
// all, it goes in steps. Each step but the last leaves a manifest like a fill's, in which the blocks so far
// are as of the stretch's end, and so frees their old versions for the next.
#pragma once

#include "witness/catalog.h"

namespace ccr::witness {

class Merge {
 public:
  // The plan must have its own copy of the manifest, or it would keep those old versions.
  Merge(const Folder& folder, std::shared_ptr<ImageFile> image, const MergePlan& plan, Pace& pace);

  Result<> read_log() { return replay_.read_log(); }
  const protocol::Checkpoint& checkpoint() const { return replay_.checkpoint(); }  // after that
  bool is_done() const { return next_ * kBlocksPerStripe >= merged_.block_count(); }
  // Rewrites the next stripes that now take up to `most_bytes`, and at least one. The result's blocks are
  // durable. It must be saved before the next step. Several threads call `on_written`, with a block's size.
  Result<Manifest> step(uint64_t most_bytes, const std::function<void(uint64_t)>& on_written);

 private:
  StripeNumber end_of_step(uint64_t most_bytes) const;
  void mark_as_merged(BlockNumber end);
  void conclude();

  const std::shared_ptr<ImageFile> image_;
  const MergePlan& plan_;
  Pace& pace_;
  Replay replay_;
  Manifest merged_;
  StripeNumber next_ = 0;
};

}  // namespace ccr::witness
