// Builds a frame in memory that direct I/O can write as it is. It belongs to one thread at a time.
#pragma once

#include "witness/frame.h"

namespace ccr::witness {

class SectorFrame {
 public:
  // Append the payload to the result, up to that size.
  Bytes& begin(size_t most_payload_bytes);
  // The frame, and zeros up to a whole sector. They last until the next begin.
  Result<ByteView> seal(const FrameType& type, uint64_t place);

 private:
  Bytes bytes_;
  size_t start_ = 0;  // where the first aligned sector lies in them
};

}  // namespace ccr::witness
