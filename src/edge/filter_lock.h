// Says that a living process owns a filter on a device. The kernel frees it when that process dies, and only
// one with CAP_NET_ADMIN can take it or stand in its way. Any thread may call.
#pragma once

#include "base/error.h"
#include "base/fd.h"

namespace ccr::edge {

struct FilterLock {
  static Result<FilterLock> take(int device_index, uint32_t handle);  // EADDRINUSE if it is held

  Fd socket;
  // What 0.6.0 locks, and so must find taken. Any user can take that name, so it may be missing.
  Fd legacy_name;
};

}  // namespace ccr::edge
