// One move of a guest's copy window, until a resync may read the pages that it has reached.
#pragma once

#include "channel/guest_process.h"

namespace ccr::channel {

class WindowOpening {
 public:
  WindowOpening(GuestProcess& guest, PageNumber first, PageNumber end);

  // Sees each later chunk, with the number of its entry. Once the pages may be read, returns the last entry
  // made before the guest honoured the new end.
  std::optional<uint64_t> on_chunk(const Chunk& chunk, uint64_t entry);

 private:
  PageNumber end_;
  uint64_t request_ = 0;
  std::optional<uint64_t> as_of_;
};

}  // namespace ccr::channel
