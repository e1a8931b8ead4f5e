#include "witness/fill.h"

#include <algorithm>

namespace ccr::witness {

Fill::Fill(const protocol::Member& member, const protocol::Spec& spec, std::shared_ptr<ImageFile> image)
    : image_(std::move(image)), manifest_{member, spec}, arrived_(manifest_.block_count()) {}

void Fill::seed(const protocol::Checkpoint& start, protocol::Index version) {
  manifest_.checkpoint = start;
  version_ = version;
}

Result<> Fill::put(const image::BlockRun& run, Pace& pace) {
  if (run.kept.any()) return fail("block {} refers to old pages, and a witness has none", run.first);
  CCR_TRY(claim(run));
  if (run.encoded.empty()) return {};
  const Extent extent = CCR_TRY(image_->write(run.first, version_, run.encoded.view(), pace));
  const std::scoped_lock lock(mutex_);
  manifest_.blocks[run.first] = extent;
  return {};
}

Result<> Fill::claim(const image::BlockRun& run) {
  const std::scoped_lock lock(mutex_);
  const uint64_t end = uint64_t{run.first} + run.count;
  if (run.count == 0 || end > arrived_.size() || (run.count > 1 && !run.encoded.empty())) {
    return fail("a run of {} blocks from block {} does not fit the image", run.count, run.first);
  }
  for (BlockNumber block = run.first; block < end; ++block) {
    if (arrived_[block]) return fail("block {} arrived twice", block);
    arrived_[block] = true;
  }
  manifest_.filled_as_of[run.first] = run.as_of;
  catch_up(run.as_of);
  return {};
}

Result<Manifest> Fill::finish() {
  if (const auto absent = std::find(arrived_.begin(), arrived_.end(), false); absent != arrived_.end()) {
    return fail("the fill ended without block {}", absent - arrived_.begin());
  }
  CCR_TRY(image_->sync());
  return std::move(manifest_);
}

}  // namespace ccr::witness
