// For a reader that shares an image's changes out among threads or passes. It regroups a delta's lines by the
// part of the image that they are for, so that each need not become a patch of its own. One belongs to one
// thread at a time. journal/replaying-lines.md has the figures.
#pragma once

#include "codec/delta.h"
#include "codec/lines.h"

namespace ccr::codec {

class LineBins {
 public:
  // The bins take turns at runs of that many pages, which must be a power of two.
  LineBins(PageNumber run_pages, uint32_t bin_count);

  // As Decoder::decode_flat, but each record of lines keeps to one bin, and its `page` is one of that bin's.
  // The changes of each bin stay in their order. They last until the next call of this or of the decoder.
  Result<std::span<const Change>> decode(Decoder& decoder, ByteView encoded, PageNumber page_count);

 private:
  struct Line {
    LineHead head;
    const uint8_t* words;
  };

  uint32_t bin_of(LineHead head) const { return (head.page() >> run_shift_) % bin_count_; }
  void sort(std::span<const Change> records);
  void add_record(std::span<const Line> lines);

  const int run_shift_;
  const uint32_t bin_count_;
  std::vector<uint32_t> places_;  // by bin; all 0 between sorts
  std::vector<uint32_t> used_bins_;
  std::vector<Line> sorted_;
  Bytes records_;
  uint8_t* free_ = nullptr;  // in records_
  std::vector<Change> changes_;
};

}  // namespace ccr::codec
