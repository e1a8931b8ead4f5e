// Huge pages under shared memory. By default Linux gives it none at a fault, but makes them when asked to
// collapse a range, from 6.1 on. A refusal costs only speed. See journal/huge-pages.md.
#pragma once

#include "base/page.h"

namespace ccr {

inline constexpr size_t kPagesPerHugePage = 512;
inline constexpr size_t kHugePageSize = kPagesPerHugePage * kPageSize;
inline constexpr size_t kBlocksPerHugePage = kPagesPerHugePage / kPagesPerBlock;

// MADV_COLLAPSE, which Debian 12's headers lack. Each huge page needs an address that is aligned as its
// offset is, and one small page to be there. Whoever touches it meanwhile waits for the copying.
inline constexpr int kCollapseAdvice = 25;

// Only memory that is this full gets huge pages, since they fill its holes.
constexpr bool is_dense(size_t pages_in_use, size_t pages) { return pages_in_use >= pages - pages / 8; }

}  // namespace ccr
