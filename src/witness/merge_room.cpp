#include "witness/merge_room.h"

#include "protocol/streams/checkpoint_size.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kLeastSlack = kMiB;    // less may be the file system's own records
constexpr uint64_t kHeldPerFreeByte = 8;  // so the neighbours go on while an archive is away

}  // namespace

// The least merge takes one segment, by which the image may grow, and one stripe at a time. The log may need
// another segment before it stops. Each step writes a manifest, and all but the last the present checkpoint.
DiskBudget::Room MergeRoom::declare(const Catalog::Surplus& surplus, bool is_freeing) {
  const uint64_t least = 2 * supply_.usual_capacity() + std::min(catalog_.stored_bytes(), kStripeBytes);
  const auto running = static_cast<uint64_t>(std::max<int64_t>(reserved_, 0));
  const ManifestPtr manifest = catalog_.manifest();
  const uint64_t present = manifest ? protocol::checkpoint_size(manifest->checkpoint.streams) : 0;
  const uint64_t booked = checkpoints_.largest_after(manifest ? manifest->checkpoint.position.index : 0);
  const uint64_t next = std::max({present, booked, next_manifest_bytes_.load()});
  const uint64_t log = catalog_.log_bytes();
  const uint64_t held = manifest ? std::min(log, surplus.released - surplus.mergeable) : 0;
  account_->set({least + running + next, slack(), surplus.mergeable, is_freeing,
                 running + next + present + log - held});
  return disk_.room();
}

bool MergeRoom::is_short(const DiskBudget::Room& room) const {
  return std::cmp_less(room.in_all, supply_.usual_capacity());
}

bool MergeRoom::must_wait(uint64_t held_bytes) const {
  const DiskBudget::Room room = disk_.room();
  return (room.at_hand < 0 && room.is_being_freed) ||
         (held_bytes > 0 && std::cmp_less(room.in_all, held_bytes / kHeldPerFreeByte));
}

void MergeRoom::spend(uint64_t bytes) {
  reserved_ -= static_cast<int64_t>(bytes);
  if (disk_.look().wants_slack()) std::ignore = supply_.keep_spares(0);  // the next tidy reports an error
}

Result<uint64_t> MergeRoom::take_gaps() {
  gap_bytes_ = 0;
  image_.free_all_but(catalog_.manifests_in_use());
  return image_.measure_gaps();
}

Result<> MergeRoom::tidy(bool gives_slack_back) {
  if (gives_slack_back) CCR_TRY(supply_.keep_spares(0));
  for (const SegmentNumber number : catalog_.take_merged_segments()) CCR_TRY(supply_.retire(number));
  const uint64_t gaps = CCR_TRY(take_gaps());
  if (gives_slack_back) return image_.give_gaps_back();
  gap_bytes_ = gaps < kLeastSlack ? 0 : gaps;
  return {};
}

}  // namespace ccr::witness
