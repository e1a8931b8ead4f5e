// Whether tests of huge pages can run here.
#pragma once

#include <unistd.h>

#include "base/fd.h"
#include "base/mapping.h"

namespace ccr {

inline bool can_make_huge_pages() {
  const Fd memory(::memfd_create("huge", MFD_CLOEXEC));
  if (::ftruncate(memory.get(), kHugePageSize) != 0) return false;
  const Result<Mapping> mapping = Mapping::map(memory.get(), kHugePageSize);
  if (!mapping) return false;
  *mapping->data() = 1;
  return ::madvise(mapping->data(), kHugePageSize, kCollapseAdvice) == 0;
}

}  // namespace ccr
