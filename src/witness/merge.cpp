#include "witness/merge.h"

#include "codec/compress.h"

namespace ccr::witness {
namespace {

constexpr size_t kMergeThreads = 4;

}  // namespace

Merge::Merge(const Folder& folder, std::shared_ptr<ImageFile> image, const MergePlan& plan, Pace& pace)
    : image_(std::move(image)),
      plan_(plan),
      pace_(pace),
      replay_(folder, image_, plan.replay, pace, kMergeThreads),
      merged_(*plan.replay.manifest) {}

Result<Manifest> Merge::step(uint64_t most_bytes, const std::function<void(uint64_t)>& on_written) {
  std::mutex blocks_mutex;
  const auto store_block = [&](BlockNumber block, const uint8_t* contents) -> Result<> {
    std::optional<Extent> extent;
    if (contents != nullptr) {
      thread_local Bytes encoded;
      encoded.clear();
      codec::encode_block(contents, codec::PageSet().set(), encoded);
      extent = CCR_TRY(image_->write(block, plan_.replay.through, encoded, pace_));
      on_written(extent->size);
    }
    const std::scoped_lock lock(blocks_mutex);
    merged_.blocks.erase(block);
    if (extent) merged_.blocks[block] = *extent;
    return {};
  };
  const StripeNumber end = end_of_step(most_bytes);
  CCR_TRY(replay_.read_blocks(Replay::Blocks::kChanged, store_block, {std::exchange(next_, end), end}));
  CCR_TRY(image_->sync());
  if (is_done()) {
    conclude();
  } else {
    mark_as_merged(end * kBlocksPerStripe);
  }
  return merged_;
}

StripeNumber Merge::end_of_step(uint64_t most_bytes) const {
  StripeNumber stripe = next_;
  for (uint64_t bytes = 0; stripe * kBlocksPerStripe < merged_.block_count(); ++stripe) {
    if (!replay_.has_changes(stripe)) continue;
    const uint64_t before = std::exchange(bytes, bytes + kSectorSize);  // it may be all new
    for (auto block = merged_.blocks.lower_bound(stripe * kBlocksPerStripe);
         block != merged_.blocks.end() && block->first / kBlocksPerStripe == stripe; ++block)
      bytes += block->second.size;
    if (before > 0 && bytes > std::max(before, most_bytes)) break;
  }
  return stripe;
}

void Merge::mark_as_merged(BlockNumber end) {
  image::BlocksAsOf& as_of = merged_.filled_as_of;
  as_of.try_emplace(end, image::as_of(as_of, end));
  as_of.try_emplace(0, 0);
  for (auto run = as_of.begin(); run->first < end; ++run)
    run->second = std::max(run->second, plan_.replay.through);
  merged_.exact_from = std::max(plan_.exact_from, plan_.replay.through);
}

void Merge::conclude() {
  const Manifest& before = *plan_.replay.manifest;
  merged_.checkpoint = replay_.checkpoint();
  merged_.log_start = replay_.rest_of_log();
  merged_.filled_as_of =
      plan_.replay.through >= before.exact_from ? image::BlocksAsOf() : before.filled_as_of;
  merged_.exact_from = plan_.exact_from;
  if (const auto& left_out = plan_.replay.left_out)
    std::erase_if(merged_.blocks, [&](const auto& block) { return (*left_out)[block.first].all(); });
}

}  // namespace ccr::witness
