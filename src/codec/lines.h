// A record of lines holds the 4-byte words that changed in some lines, anywhere in the image and in any
// order. A guest makes it straight from its log, and a standby applies it as it is. These functions keep no
// state.
//
// It is the words, then a head for each line, and last a byte that counts the heads.
#pragma once

#include <optional>

#include "codec/patch.h"

namespace ccr::codec {

struct [[gnu::packed, gnu::may_alias]] LineHead {
  LineNumber line;
  uint16_t words;  // a bit for each; never 0

  PageNumber page() const { return line / kLinesPerPage; }
  size_t words_size() const { return kWordSize * count_bits(words); }
};

inline constexpr size_t kMaxLinesRecord = kLinesPerRecord * (kLineSize + sizeof(LineHead)) + 1;

// The two parts of a record.
struct Lines {
  std::span<const LineHead> heads;
  ByteView words;

  // It has no heads if the count is wrong. Nothing else is checked.
  static Lines of(ByteView record) {
    const size_t count = record.empty() ? 0 : record.back();
    if (count > kLinesPerRecord || count * sizeof(LineHead) >= record.size()) return {};
    const ByteView words = record.first(record.size() - 1 - count * sizeof(LineHead));
    return {{reinterpret_cast<const LineHead*>(words.data() + words.size()), count}, words};
  }
};

// `before` has the old contents of each of `lines` in turn, and `out` has kMaxLinesRecord bytes. Returns the
// record's size, or 0 if no word differs.
size_t write_lines(Simd simd, std::span<const LineNumber> lines, const uint8_t* before, const uint8_t* image,
                   uint8_t* out);

// How many bytes of words these heads call for. Nothing if there are none, or one is empty or past the image.
std::optional<size_t> size_of_words(Simd simd, std::span<const LineHead> heads, PageNumber page_count);

// These two need lines that have passed that check. `image` begins with the line `first`.
void apply_lines(Simd simd, const Lines& lines, uint8_t* image, LineNumber first = 0);
// Takes off the first lines, for as long as they rise within a page, and returns the size of their patch.
size_t take_patch(Lines& lines, uint8_t* out);

}  // namespace ccr::codec
