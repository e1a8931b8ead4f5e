// A running guest's latest write faults.
#pragma once

#include <cstdint>
#include <vector>

namespace ccr::channel {

struct FaultSample {
  uint64_t total = 0;                  // since its process started
  std::vector<uint32_t> instructions;  // the newest first; none if its runtime is too old to note them
};

}  // namespace ccr::channel
