// mmap and its kin. A mapping is a run of the heap's pages, which are always readable and writable.
#pragma once

namespace ccr::posix {

bool has_shared_mappings();

}  // namespace ccr::posix
