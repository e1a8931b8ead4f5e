#include "witness/sector_frame.h"

#include <bit>

#include "witness/direct_file.h"

namespace ccr::witness {
namespace {

size_t distance_to_sector(const uint8_t* data) { return -reinterpret_cast<uintptr_t>(data) % kSectorSize; }

}  // namespace

Bytes& SectorFrame::begin(size_t most_payload_bytes) {
  bytes_.clear();
  bytes_.reserve(kSectorSize + std::bit_ceil(round_up(kFrameHeaderSize + most_payload_bytes)));
  start_ = distance_to_sector(bytes_.data());
  bytes_.resize(start_ + kFrameHeaderSize);
  return bytes_;
}

Result<ByteView> SectorFrame::seal(const FrameType& type, uint64_t place) {
  CCR_TRY(seal_frame(type, place, std::span(bytes_).subspan(start_)));
  bytes_.resize(start_ + round_up(bytes_.size() - start_));
  CCR_CHECK(distance_to_sector(bytes_.data()) == start_);
  return ByteView(bytes_).subspan(start_);
}

}  // namespace ccr::witness
