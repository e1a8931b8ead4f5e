// The cores that this process may use.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ccr {

size_t count_usable_cores();

// How busy they are, whoever keeps them so. One thread at a time.
class CoreUse {
 public:
  // From 0 to 1, and 1 if the kernel does not say. It may take a millisecond.
  double since_last_call();

 private:
  uint64_t idle_ticks_ = 0;
  uint64_t all_ticks_ = 0;
};

}  // namespace ccr
