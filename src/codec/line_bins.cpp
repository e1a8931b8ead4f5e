#include "codec/line_bins.h"

#include <algorithm>
#include <bit>

namespace ccr::codec {
namespace {

bool is_lines(const Change& change) { return change.kind == Change::Kind::kLines; }

}  // namespace

LineBins::LineBins(PageNumber run_pages, uint32_t bin_count)
    : run_shift_(std::countr_zero(run_pages)), bin_count_(bin_count), places_(bin_count) {
  CCR_CHECK(std::has_single_bit(run_pages));
}

Result<std::span<const Change>> LineBins::decode(Decoder& decoder, ByteView encoded, PageNumber page_count) {
  const std::span<const Change> flat = CCR_TRY(decoder.decode_flat(encoded, page_count));
  size_t room = kLineSize;  // each line may become a record, and is copied as if it were full
  for (const Change& change : flat) room += is_lines(change) ? change.payload.size() + kLinesPerRecord : 0;
  if (records_.size() < room) records_.resize(room);
  free_ = records_.data();
  changes_.clear();
  for (auto next = flat.begin(); next != flat.end();) {
    const auto end = std::find_if_not(next, flat.end(), is_lines);
    sort({next, end});
    next = std::find_if(end, flat.end(), is_lines);
    changes_.insert(changes_.end(), end, next);
  }
  return changes_;
}

// By counting, which keeps the order within a bin.
void LineBins::sort(std::span<const Change> records) {
  used_bins_.clear();
  for (const Change& record : records) {
    for (const LineHead head : Lines::of(record.payload).heads) {
      if (places_[bin_of(head)]++ == 0) used_bins_.push_back(bin_of(head));
    }
  }
  uint32_t total = 0;
  for (const uint32_t bin : used_bins_) total += std::exchange(places_[bin], total);
  if (sorted_.size() < total) sorted_.resize(total);
  for (const Change& record : records) {
    const Lines lines = Lines::of(record.payload);
    for (const uint8_t* words = lines.words.data(); const LineHead head : lines.heads)
      sorted_[places_[bin_of(head)]++] = {head, std::exchange(words, words + head.words_size())};
  }
  for (size_t first = 0; const uint32_t bin : used_bins_) {
    for (const size_t end = std::exchange(places_[bin], 0); first < end;) {
      const size_t count = std::min(end - first, kLinesPerRecord);
      add_record(std::span(sorted_).subspan(std::exchange(first, first + count), count));
    }
  }
}

void LineBins::add_record(std::span<const Line> lines) {
  uint8_t* end = free_;
  for (const Line& line : lines)
    std::memcpy(std::exchange(end, end + line.head.words_size()), line.words, kLineSize);
  for (const Line& line : lines) end = store(end, line.head);
  end = store(end, static_cast<uint8_t>(lines.size()));
  changes_.push_back({Change::Kind::kLines, lines.front().head.page(), 1, {std::exchange(free_, end), end}});
}

}  // namespace ccr::codec
