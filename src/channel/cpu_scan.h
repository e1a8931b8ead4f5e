// Which CPU features a piece of x86-64 code cannot use.
#pragma once

#include "base/bytes.h"

namespace ccr::channel {

// As bits of cpu_features(). It looks for each feature's opcodes at every offset, so data among the code
// cannot hide one, but may pass for one. It knows only the features that have few opcodes.
uint64_t features_absent_from(ByteView code);

}  // namespace ccr::channel
