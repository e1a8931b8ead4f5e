#include "witness/merge_plan.h"

#include <algorithm>

namespace ccr::witness {
namespace {

using protocol::Index;

// A stretch of the log, after which a merge could stop.
struct Stretch {
  Index last;
  uint64_t bytes;
  uint64_t current_pages = 0;  // whose last replacement is in it
};

// A segment is freed only by a merge that reaches the next one. The entries that a fill overlaps all go at
// once, since the blocks that it copied later ignore their replacements.
std::vector<Stretch> stretches_of(const MergeScope& scope) {
  const Manifest& manifest = *scope.most.manifest;
  Index earliest = manifest.filled_as_of.empty()
                       ? manifest.checkpoint.position.index + 1
                       : std::max(manifest.checkpoint.position.index + 1, manifest.exact_from);
  std::vector<Stretch> stretches;
  uint64_t bytes = 0;
  for (const SegmentSummary& segment : scope.segments) {
    bytes += segment.bytes;
    const Index last = segment.last_index + 1;
    if (last < earliest || last >= scope.most.through) continue;
    stretches.push_back({last, std::exchange(bytes, 0)});
    earliest = last + 1;
  }
  stretches.push_back({scope.most.through, bytes});
  return stretches;
}

// Counts each stretch's current pages. Returns the bytes of the image that none of them replaces.
uint64_t survey(const MergeScope& scope, ReplacedPages& replaced, std::vector<Stretch>& stretches) {
  const Manifest& manifest = *scope.most.manifest;
  std::vector<uint16_t> replaced_in_block(manifest.block_count());
  replaced.for_each_after(manifest.checkpoint.position.index, [&](PageNumber page, Index index) {
    if (index > scope.most.through || page >= manifest.page_count()) return;
    ++std::ranges::lower_bound(stretches, index, {}, &Stretch::last)->current_pages;
    ++replaced_in_block[page / kPagesPerBlock];
  });
  uint64_t bytes = 0;
  for (const auto& [block, extent] : manifest.blocks)
    bytes += extent.size * (kPagesPerBlock - replaced_in_block[block]) / kPagesPerBlock;
  return bytes;
}

std::shared_ptr<const PageSets> replaced_between(ReplacedPages& replaced, const ReplayPlan& plan,
                                                 Index last) {
  const Manifest& manifest = *plan.manifest;
  auto pages = std::make_shared<PageSets>(manifest.block_count());
  replaced.for_each_after(manifest.checkpoint.position.index, [&](PageNumber page, Index index) {
    if (index > plan.through && index <= last && page < manifest.page_count())
      (*pages)[page / kPagesPerBlock].set(page % kPagesPerBlock);
  });
  return pages;
}

}  // namespace

// A renewal encodes every block, and sends it over the link. Sorting a byte of log takes as long as encoding
// four of memory, and a merge then decodes and encodes the blocks that have changed. But one that leaves
// most pages in the log costs next to nothing.
bool MergePlan::is_dearer_than_renewal() const {
  constexpr uint64_t kLogPerSentByte = 2;
  constexpr uint64_t kMemoryPerLogByte = 8;
  return 2 * written_bytes >= state_bytes && freed_bytes >= kLogPerSentByte * state_bytes &&
         kMemoryPerLogByte * freed_bytes >= replay.manifest->blocks.size() * kBlockSize;
}

MergePlan plan_merge(const MergeScope& scope, ReplacedPages& replaced, uint64_t least_bytes) {
  std::vector<Stretch> stretches = stretches_of(scope);
  const double bytes_per_page = replaced.bytes_per_page();
  const auto gain = [](const MergePlan& plan) {
    return static_cast<int64_t>(plan.freed_bytes - kLogPerWrittenByte * plan.written_bytes);
  };
  MergePlan next{.replay = scope.most, .written_bytes = survey(scope, replaced, stretches)};
  std::optional<MergePlan> best;
  for (const Stretch& stretch : stretches) {
    next.replay.through = stretch.last;
    next.freed_bytes += stretch.bytes;
    next.written_bytes += static_cast<uint64_t>(static_cast<double>(stretch.current_pages) * bytes_per_page);
    if (next.freed_bytes >= least_bytes && (!best || gain(next) >= gain(*best))) best = next;
  }
  MergePlan plan = best.value_or(next);
  plan.state_bytes = next.written_bytes;
  // The second pass reads about as much as it writes.
  plan.replay.first_pass_share = static_cast<double>(plan.freed_bytes) /
                                 static_cast<double>(plan.freed_bytes + 2 * plan.written_bytes + 1);
  plan.exact_from = scope.most.manifest->exact_from;
  plan.replay.checks_pages = plan.replay.through >= std::min(plan.exact_from, scope.opened_at);
  plan.replay.is_replaced_later =
      std::bind_front(&ReplacedPages::is_replaced_after, &replaced, plan.replay.through);
  if (plan.replay.through < scope.most.through) {
    plan.replay.left_out = replaced_between(replaced, plan.replay, scope.most.through);
    plan.exact_from = std::max(plan.exact_from, scope.most.through);
  }
  return plan;
}

}  // namespace ccr::witness
