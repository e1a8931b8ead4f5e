#include "witness/segment.h"

#include <fcntl.h>

#include "witness/frame.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kReadAhead = kMiB;

}  // namespace

uint64_t batch_place(protocol::CopyId copy, SegmentNumber number, uint64_t offset) {
  return place_of({copy, number, offset});
}

Result<> write_segment_header(protocol::CopyId copy, const Segment& segment) {
  Bytes frame;
  begin_frame(frame);
  Writer(frame).fixed(segment.capacity);
  CCR_TRY(seal_frame(kSegmentFrame, place_of({copy, segment.number}), frame));
  AlignedBuffer buffer;
  return segment.file.write_durably(buffer.padded(frame), 0);
}

Result<SegmentReader> SegmentReader::open(const Folder& folder, SegmentNumber number, Pace& pace) {
  DirectFile file = CCR_TRY(folder.open_segment(number, O_RDONLY));
  const uint64_t whole_sectors = CCR_TRY(file.size()) / kSectorSize * kSectorSize;
  return SegmentReader(std::move(file), folder.copy, number, whole_sectors, pace);
}

Result<uint64_t> SegmentReader::read_capacity() {
  const ByteView sector = CCR_TRY(bytes_at(0, kSectorSize));
  const Result<ByteView> payload = open_frame(kSegmentFrame, place_of({copy_, number_}), sector);
  if (!payload) return fail("cannot use {}: {}", file_.path().string(), payload.error().message);
  const auto capacity = Reader(*payload).fixed<uint64_t>();
  if (capacity > size_) return fail("cannot use {}: it is cut short", file_.path().string());
  return capacity;
}

Result<std::optional<Batch>> SegmentReader::next() {
  const std::optional<ByteView> payload = CCR_TRY(payload_at(offset_));
  if (!payload) return std::nullopt;
  batch_end_ = offset_ + kFrameHeaderSize + payload->size();
  offset_ = round_up(batch_end_);
  return CCR_TRY(Batch::decode(*payload));
}

Result<bool> SegmentReader::has_later_batch() {
  for (uint64_t offset = offset_ + kSectorSize; offset < size_; offset += kSectorSize) {
    if (CCR_TRY(payload_at(offset))) return true;
  }
  return false;
}

Result<std::optional<ByteView>> SegmentReader::payload_at(uint64_t offset) {
  const std::optional<uint64_t> size = frame_size(kBatchFrame, CCR_TRY(bytes_at(offset, kSectorSize)));
  if (!size) return std::nullopt;
  const ByteView frame = CCR_TRY(bytes_at(offset, round_up(*size)));
  const Result<ByteView> payload = open_frame(kBatchFrame, batch_place(copy_, number_, offset), frame);
  return payload ? std::optional(*payload) : std::nullopt;
}

Result<ByteView> SegmentReader::bytes_at(uint64_t offset, uint64_t size) {
  if (offset >= size_) return ByteView();
  size = std::min(size, size_ - offset);
  const uint64_t window_end = window_offset_ + window_.size();
  if (offset + size > window_end) {
    const size_t kept = window_end - std::min(offset, window_end);
    if (kept > 0) std::memmove(window_.data(), window_.last(kept).data(), kept);
    window_ = buffer_.first(std::min(std::max(size, kReadAhead), size_ - offset), kept);
    window_offset_ = offset;
    CCR_TRY(file_.read(window_.subspan(kept), offset + kept, *pace_));
  }
  return window_.subspan(offset - window_offset_, size);
}

}  // namespace ccr::witness
