// The lines of a delta of version 0xd3. Those that changed all over are mostly new records, so they are kept
// together and coded as pieces (pieces.h). The others are mostly fields of objects, and go as packed words.
// The Encoder owns a writer, and the Decoder a reader. docs/formats/delta.md has the format.
#pragma once

#include <array>

#include "codec/lines.h"
#include "codec/pieces.h"

namespace ccr::codec {

struct LineCounts {
  size_t partial = 0;
  size_t full = 0;
};

// Lines of one kind have the same words changed, and numbers whose codes are of one size. The first 255 kinds
// of a delta get a byte for a name.
inline constexpr size_t kLineKindNames = 256;

class SplitLinesWriter {
 public:
  explicit SplitLinesWriter(Simd simd) : simd_(simd) {}

  void clear();
  // False if they are malformed or past the image, after which only clear may follow. A line's worth may be
  // read after the words.
  bool add(const Lines& lines, PageNumber page_count);
  // Lines that are added later may have changed again. Returns how many there are in all.
  LineCounts end_moment();
  void write(bool compresses, Bytes& out);  // as one stream

 private:
  struct Used {
    size_t partial = 0, full = 0;  // lines
    size_t codes = 0, words = 0;   // bytes
    LineNumber after_last_partial = 0;
  };

  // A line that lost its tag in the guest is in its log twice, mostly with no other words.
  struct Seen {
    LineNumber line;
    uint16_t words;
    uint16_t moment;
  };
  static constexpr int kSeenBits = 11;

  uint8_t* introduce(uint32_t kind, uint8_t* codes);
  void write_full_numbers();

  const Simd simd_;
  Used used_;
  PaddedBytes names_, codes_, words_;
  std::vector<Seen> seen_;  // by a hash of the line
  uint16_t moment_ = 1;
  bool has_seen_ = false;  // any in this moment
  Bytes name_of_kind_;
  std::vector<uint32_t> named_kinds_;
  std::vector<LineNumber> full_numbers_;  // only grows
  Pieces full_;
  PieceWriter piece_writer_;
  Bytes section_;
};

class SplitLinesReader {
 public:
  explicit SplitLinesReader(Simd simd) : simd_(simd) {}

  // False if it is malformed. `section` is the writer's stream, and must outlast the calls below.
  bool read(ByteView section);
  void clear();
  // The next 1 to kLinesPerRecord lines of a sort, until the next call. None if there are not so many, or one
  // is past the image.
  Lines take_partial(size_t count, PageNumber page_count);
  Lines take_full(size_t count, PageNumber page_count);
  bool is_finished() const;

 private:
  struct Kind {
    uint32_t code_mask;
    uint16_t words;
    uint8_t code_size, words_size;
  };

  const Simd simd_;
  Reader names_{{}}, codes_{{}}, words_{{}}, runs_{{}}, full_{{}};
  std::array<Kind, kLineKindNames> kinds_;
  size_t kind_count_ = 0;
  LineNumber next_partial_ = 0, next_full_ = 0;
  uint64_t left_in_run_ = 0;
  std::array<LineHead, kLinesPerRecord> heads_;
  std::array<Bytes, 2> scratch_;
  Pieces pieces_;
  PieceReader piece_reader_;
};

// The contents of a section's full lines, until this thread next calls this or writes a section. Null if it
// is malformed. For the one that the thread wrote last it only compares their coding.
const Pieces* full_lines_of(ByteView section);

}  // namespace ccr::codec
