// The stream of values that this thread coded last. An entry's replies are coded next, and quote them, so
// they need not be expanded again. It goes by the coding, so it can never give other bytes than a replica
// has.
#pragma once

#include "base/bytes.h"

namespace ccr::codec {

struct LastValues {
  Bytes coded, values;
};
inline thread_local LastValues last_values;

}  // namespace ccr::codec
