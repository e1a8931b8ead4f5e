// Codes a run of small records by their differences from earlier ones. Text is compared field by field, so a
// number that grows by a digit does not shift all that follows it. A writer or reader belongs to one thread.
// docs/formats/delta.md has the format, and journal/split-lines.md the figures.
#pragma once

#include <array>

#include "base/wire.h"
#include "codec/diff.h"

namespace ccr::codec {

// Room for bytes, with margins that vector loads and stores may run into. The one in front stays zeros.
class PaddedBytes {
 public:
  static constexpr size_t kMargin = 1024;

  // Keeps what it has.
  uint8_t* reserve(size_t size) {
    if (bytes_.size() < size + 2 * kMargin) bytes_.resize(size + 2 * kMargin);
    return data();
  }
  uint8_t* data() { return bytes_.data() + kMargin; }
  const uint8_t* data() const { return bytes_.data() + kMargin; }

 private:
  Bytes bytes_ = Bytes(2 * kMargin);
};

struct Piece {
  enum class Kind : uint8_t { kPlain, kBinary, kText };

  uint32_t at = 0;
  uint32_t size = 0;
  Kind kind = Kind::kPlain;
  uint16_t separators = 0;  // of a text that is to be written: texts with as many are likely to be alike

  uint32_t end() const { return at + size; }
};

// Bytes, and the pieces that cover them in order.
struct Pieces {
  PaddedBytes bytes;
  size_t size = 0;
  std::vector<Piece> list;

  ByteView view() const { return {bytes.data(), size}; }
  void cut_at_texts(Simd simd);  // makes the list: stretches of text, and whatever is between them
  void choose_kinds(Simd simd);  // for a list that has only the places
};

class PieceWriter {
 public:
  // With `compresses`, zstd has what is left.
  void write(Simd simd, const Pieces& pieces, bool compresses, Bytes& out);

 private:
  PaddedBytes control_, letters_;
  Bytes plain_, packed_;
};

class PieceReader {
 public:
  // False if they are malformed, or have more than `max_size` bytes.
  bool read(Simd simd, Reader& from, size_t max_size, Pieces& pieces);

 private:
  PaddedBytes letters_;
  std::array<Bytes, 3> scratch_;
};

}  // namespace ccr::codec
