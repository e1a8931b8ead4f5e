// Compresses a list of whole pages, for deltas and for the blocks of an image. Pages with the same record
// size are packed together, by field or by column. Any thread may call the functions.
#pragma once

#include "base/error.h"
#include "base/wire.h"

namespace ccr::codec {

struct WholePage {
  const uint8_t* contents;  // may change while it is read
  size_t stride;            // from find_layout
};

struct Packing {
  bool compresses = true;
  bool may_use_fields = false;  // which 0.4.0 cannot read
};

// Fields are quick, and columns slow. Where either may be used it tries both, but only now and again while
// fields win and the records look the same. It belongs to one thread at a time.
class PageWriter {
 public:
  void write(std::span<const WholePage> pages, Packing packing, Bytes& out);

 private:
  struct Trial {
    size_t stride = 0;
    double share = 0;      // of the records' size, that their fields took
    int batches_left = 0;  // until the next
  };

  void write_records(ByteView records, size_t stride, Packing packing, Bytes& out);

  Trial trial_;
};

// There must be one destination for each page that was written. A failure may leave some of them filled.
Result<> read_pages(Reader& reader, std::span<uint8_t* const> destinations);
// The same, but a page that was stored stays among the reader's bytes. Returns where each page is.
Result<std::vector<const uint8_t*>> find_pages(Reader& reader, std::span<uint8_t* const> destinations);

}  // namespace ccr::codec
