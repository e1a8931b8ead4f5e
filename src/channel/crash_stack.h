// What a guest that ends itself leaves for a backtrace. A guest from before 0.4 leaves none.
#pragma once

#include "channel/shared.h"

namespace ccr::channel {

struct CrashStack {
  static constexpr uint64_t kMagic = 0x6b63617473726363;
  static constexpr size_t kPages = 16;

  static CrashStack* in(Shared& shared) {
    return reinterpret_cast<CrashStack*>(shared.undo.pool.crash_stack);
  }
  uint64_t first_address() const { return stack_pointer / kPageSize * kPageSize; }

  uint64_t magic;
  uint64_t instruction;
  uint64_t stack_pointer;
  uint64_t frame_pointer;
  uint64_t copied;  // a bit for each page
  uint8_t pages[kPages][kPageSize];
};
static_assert(sizeof(CrashStack) <= sizeof(Pool::crash_stack));

}  // namespace ccr::channel
