// Stacks and mappings are state, so a guard, or what is unmapped, cannot be taken out of the address space.
// It is forbidden instead, and the tracker lets no store reach it.
#pragma once

#include "base/bytes.h"

namespace ccr::posix {

inline constexpr size_t kStackSize = 8 * kMiB;  // the first thread's, and the default for others

bool prepare_to_forbid();  // false if memory is too short for that
// Until the heap gives those pages out again, or lift_guards. Not while the program starts, nor in its child.
void forbid_pages(uintptr_t first, size_t size);
// Its last page holds then too. False if that has anything in it.
bool place_guard(uintptr_t first, size_t size);
void lift_guards(uintptr_t first, size_t size);
void protect_guards();  // in a child of fork, which has no tracker

// Lets the layer write to a file's page, which is forbidden if it was unmapped or is mapped read-only.
class OwnWrite {
 public:
  explicit OwnWrite(uintptr_t page);
  OwnWrite(const OwnWrite&) = delete;
  OwnWrite& operator=(const OwnWrite&) = delete;
  ~OwnWrite();

 private:
  const uintptr_t page_;
  const bool was_forbidden_;
};

}  // namespace ccr::posix
