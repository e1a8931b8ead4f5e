// The guest's half of the codec: it turns pre-images into a raw delta, which the host then compresses.
// Linked into guests, so it allocates nothing and keeps no global state.
#pragma once

#include "base/bytes.h"
#include "base/page.h"
#include "codec/format.h"

namespace ccr::codec {

enum class Simd : uint8_t { kPortable, kAvx2, kAvx512 };
Simd best_simd();  // asks the CPU each time

// Never 0, and the same on every CPU. `page` has kPageSize bytes.
uint64_t hash_page(const uint8_t* page);

struct Difference;

// Finds runs of pages that have changed all over. A guest and its host each have one, and see the same runs.
class SweepFinder {
 public:
  static constexpr PageNumber kSamplePages = 16;

  // For each dense page of a delta, in order. Whether it is such a page, and follows two others.
  bool is_in_sweep(PageNumber page, const Difference& difference);
  void note_whole(PageNumber page);
  bool is_under_way() const { return length_ >= kLeastLength; }
  bool is_at_sample() const { return length_ % kSamplePages == kLeastLength; }  // so every sweep has one

 private:
  static constexpr uint32_t kLeastLength = 3;

  PageNumber next_ = 0;
  uint32_t length_ = 0;
};

// While its host has no use for the old contents of a sweep's pages, a guest sends only samples of them.
enum class Sweeps : uint8_t { kWithOldPages, kWhole };

// Appends changes to a buffer. They take effect in the order written. Ascending pages encode best.
// Every call needs has_room().
class DeltaWriter {
 public:
  static constexpr size_t kMaxChangeSize = 2 * kPageSize + 64;  // the most that one call appends

  DeltaWriter(std::span<uint8_t> buffer, Simd simd) : buffer_(buffer), simd_(simd) {}

  // These three append nothing if no byte differs.
  void page(PageNumber page, const uint8_t* before, const uint8_t* after,
            Sweeps sweeps = Sweeps::kWithOldPages);
  // Reads only the lines of `mask`, in both.
  void lines(PageNumber page, uint64_t mask, const uint8_t* before, const uint8_t* after);
  // Up to kLinesPerRecord lines of `image`, whose old contents follow each other in `before`.
  void logged_lines(std::span<const LineNumber> lines, const uint8_t* before, const uint8_t* image);

  void whole(PageNumber page, const uint8_t* contents);  // decodes as kWhole, whatever the page held
  void zero(PageNumber first, uint32_t count);           // freed pages
  void check(PageNumber page, uint64_t hash);            // what hash_page must give at this point

  size_t size() const { return size_; }
  bool has_room() const { return buffer_.size() - size_ >= kMaxChangeSize; }

 private:
  uint8_t* body();
  void finish_record(PageNumber page, RawKind kind, size_t body_size);

  std::span<uint8_t> buffer_;
  Simd simd_;
  size_t size_ = 0;
  SweepFinder sweep_;
};

}  // namespace ccr::codec
