// About how large a checkpoint is when it is saved.
#pragma once

#include "protocol/streams/streams.h"

namespace ccr::protocol {

// Parked input and stored output.
inline uint64_t bytes_in_records(const Streams& streams) {
  uint64_t total = 0;
  for (const auto& [id, stream] : streams.live()) total += stream.connections.held_bytes();
  return total;
}

inline uint64_t checkpoint_size(const Streams& streams) {
  return streams.held_bytes() + bytes_in_records(streams);
}

}  // namespace ccr::protocol
