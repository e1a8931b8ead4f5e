// What the layer of a program with a `main` shows its host. All of it stays 0 if ccr 0.5 linked that.
#pragma once

#include <atomic>
#include <cstdint>

namespace ccr::channel {

struct LayerStatus {
  std::atomic<uint64_t> idle_turns;  // callbacks that ended with nothing but spinning in the open epoch
  std::atomic<uint64_t> files_used_bytes;
  std::atomic<uint64_t> files_capacity_bytes;
};

}  // namespace ccr::channel
