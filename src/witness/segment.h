// One file of the log: a header sector, and then batches, each starting on a sector of its own. A Segment or
// a SegmentReader belongs to one thread at a time.
#pragma once

#include "witness/batch.h"
#include "witness/direct_file.h"
#include "witness/folder.h"

namespace ccr::witness {

inline constexpr uint64_t kFirstBatchOffset = kSectorSize;

// The segment that is being appended to.
struct Segment {
  DirectFile file;
  SegmentNumber number = 0;
  uint64_t capacity = 0;  // the last batch may run past it
  uint64_t end = kFirstBatchOffset;
};

uint64_t batch_place(protocol::CopyId copy, SegmentNumber number, uint64_t offset);
Result<> write_segment_header(protocol::CopyId copy, const Segment& segment);

class SegmentReader {
 public:
  static Result<SegmentReader> open(const Folder& folder, SegmentNumber number, Pace& pace);

  // Fails if the header is damaged, or the file is shorter than it says.
  Result<uint64_t> read_capacity();
  // In place of that: goes on from the batch at `offset`, and reads nothing from `end` on.
  void confine(uint64_t offset, uint64_t end) {
    offset_ = offset;
    size_ = std::min(size_, end);
  }
  // Nothing, if no whole batch is at offset().
  Result<std::optional<Batch>> next();
  // Whether a whole batch lies anywhere past offset(). This ends the reading.
  Result<bool> has_later_batch();

  uint64_t offset() const { return offset_; }
  uint64_t batch_end() const { return batch_end_; }  // of the last one read, before its padding

 private:
  SegmentReader(DirectFile file, protocol::CopyId copy, SegmentNumber number, uint64_t size, Pace& pace)
      : file_(std::move(file)), copy_(copy), number_(number), size_(size), pace_(&pace) {}

  Result<ByteView> bytes_at(uint64_t offset, uint64_t size);  // fewer at the end; offsets never go back
  Result<std::optional<ByteView>> payload_at(uint64_t offset);

  DirectFile file_;
  protocol::CopyId copy_;
  SegmentNumber number_;
  uint64_t size_;
  Pace* pace_;
  uint64_t offset_ = kFirstBatchOffset;
  uint64_t batch_end_ = 0;

  AlignedBuffer buffer_;
  std::span<uint8_t> window_;
  uint64_t window_offset_ = 0;
};

}  // namespace ccr::witness
