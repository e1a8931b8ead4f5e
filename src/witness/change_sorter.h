// Turns the log's order into the image's, in bounded memory. Changes are dealt into stripes of a few blocks,
// and what does not fit in memory goes to a file without a name. One thread adds; after finish, any number
// may read.
#pragma once

#include <functional>
#include <optional>

#include "codec/delta.h"
#include "protocol/entry.h"
#include "witness/direct_file.h"

namespace ccr::witness {

using StripeNumber = uint32_t;
inline constexpr BlockNumber kBlocksPerStripe = 8;

class ChangeSorter {
 public:
  ChangeSorter(Path directory, PageNumber page_count, Pace& pace);

  Result<> add(const protocol::Entry& entry);
  Result<> finish();

  bool has_changes(StripeNumber stripe) const;
  // Gives a stripe's changes in the order added. None reaches over the end of a block.
  using Visit = std::function<Result<>(protocol::Index, const codec::Change&)>;
  Result<> read(StripeNumber stripe, AlignedBuffer& buffer, const Visit& visit) const;

 private:
  struct Piece {
    uint64_t offset;
    uint64_t checksum;
    uint32_t size;
    bool compressed;
  };
  struct Stripe {
    std::vector<Piece> spilled;
    Bytes recent;
  };

  Result<> add_change(protocol::Index index, const codec::Change& change);
  Result<> spill(Stripe& stripe);
  Result<> write_staged(size_t size);
  Result<ByteView> read_piece(const Piece& piece, AlignedBuffer& buffer, Bytes& expanded) const;

  const Path directory_;
  const PageNumber page_count_;
  Pace& pace_;
  codec::Decoder decoder_;
  std::vector<Stripe> stripes_;
  uint64_t bytes_in_memory_ = 0;
  uint64_t encoded_bytes_ = 0;

  std::optional<DirectFile> file_;
  uint64_t file_size_ = 0;
  Bytes staged_;  // what follows the file's end
  AlignedBuffer write_buffer_;
};

}  // namespace ccr::witness
