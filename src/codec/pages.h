// Compresses a list of whole pages, for deltas and for the blocks of an image. Pages with the same record
// size are packed together, by field or by column, unless all do better with their pointers as steps. Any
// thread may call the functions.
#pragma once

#include "base/error.h"
#include "base/wire.h"

namespace ccr::codec {

struct WholePage {
  const uint8_t* contents;  // may change while it is read
  size_t stride;            // from find_layout
  bool looks_random = false;
};

struct Packing {
  bool compresses = true;
  bool may_use_fields = false;  // which 0.4.0 cannot read
  bool may_use_steps = false;   // nor these, which take a second try
};

// Where it has two ways it tries both, but only now and again while the first wins and its results stay
// alike. It belongs to one thread at a time.
class PageWriter {
 public:
  void write(std::span<const WholePage> pages, Packing packing, Bytes& out);

 private:
  struct Trial {
    double share = 0;   // of the pages' size, that the first way took
    int uses_left = 0;  // until the next

    bool holds_for(double new_share);
  };

  void write_list(std::span<const WholePage> pages, bool uses_steps, Packing packing, Bytes& out);
  void write_records(ByteView records, size_t stride, Packing packing, Bytes& out);

  Trial against_steps_;
  Trial against_columns_;
  size_t fields_stride_ = 0;
  int random_batches_left_ = 0;  // that go as they are, one for each page that did not shrink
};

// There must be one destination for each page that was written. A failure may leave some of them filled.
Result<> read_pages(Reader& reader, std::span<uint8_t* const> destinations);
// The same, but a page that was stored stays among the reader's bytes. Returns where each page is.
Result<std::vector<const uint8_t*>> find_pages(Reader& reader, std::span<uint8_t* const> destinations);

}  // namespace ccr::codec
