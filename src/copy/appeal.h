// What a comparison of all copies means for a replica that asked for it, having failed a page's check.
#pragma once

#include "control/messages.h"

namespace ccr::copy {

enum class Appeal : uint8_t {
  kUndecided,  // too few copies were read
  kWon,        // another copy is equal to it
  kLost,
};

Appeal judge_appeal(const control::Verification& compared, const protocol::Member& replica);

}  // namespace ccr::copy
