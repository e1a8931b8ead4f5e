// What a host sets for its running guest.
#pragma once

#include "pacing/epochs.h"

namespace ccr::channel {

using pacing::kNever;
using pacing::Pacing;

inline constexpr Duration kUnknownOffset = Duration::min();  // of Unix time from monotonic time

}  // namespace ccr::channel
