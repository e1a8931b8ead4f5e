// Chooses how much of the log a merge takes, and tells whether that pays. It touches no disk. See
// journal/merge-cost.md.
//
// A merge writes every block that it changes, which for most guests is the whole image. So it pays only once
// it frees several times that much log. The newest part of a dense guest's log is mostly pages that are still
// current. That part stays, and the image leaves those pages out.
#pragma once

#include "witness/replaced_pages.h"
#include "witness/replay.h"

namespace ccr::witness {

inline constexpr uint64_t kLogPerWrittenByte = 3;

// What a merge may take: the log's segments up to entry `most.through`, which is in the last of them.
struct MergeScope {
  ReplayPlan most;
  protocol::Index opened_at = 0;  // the log's last entry then; replacements up to it are not known
  std::vector<SegmentSummary> segments;
};

struct MergePlan {
  ReplayPlan replay;
  protocol::Index exact_from = 0;  // by then the log has replaced each page that the merge leaves out
  // These are estimates.
  uint64_t freed_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t state_bytes = 0;  // the whole image, compressed, with the pages that only the log has

  uint64_t shortfall() const {  // of log, before it pays
    return std::max(kLogPerWrittenByte * written_bytes, freed_bytes) - freed_bytes;
  }
  bool is_dearer_than_renewal() const;
};

// The best of the merges that free `least_bytes`, or all of the scope. `replaced` must outlive it.
MergePlan plan_merge(const MergeScope& scope, ReplacedPages& replaced, uint64_t least_bytes);

}  // namespace ccr::witness
