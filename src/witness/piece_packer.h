// Compresses the pieces that a ChangeSorter spills: runs of changes, each a ChangeHeader and its payload.
// Lines go as a delta's do, in a quarter of zstd's time. No piece outlasts its process, so this is no stored
// format. One belongs to one thread at a time.
#pragma once

#include "codec/delta.h"
#include "codec/split_lines.h"
#include "codec/stream.h"
#include "protocol/replication/entry.h"

namespace ccr::witness {

inline constexpr size_t kMaxPieceSize = 128 * kKiB;

struct [[gnu::packed]] ChangeHeader {
  protocol::Index index;
  PageNumber page;
  uint16_t size_or_count;  // a kZero has no payload, and the others have a count of 1
  codec::Change::Kind kind;

  uint32_t count() const { return kind == codec::Change::Kind::kZero ? size_or_count : 1; }
  size_t payload_size() const { return kind == codec::Change::Kind::kZero ? 0 : size_or_count; }
  size_t record_size() const { return sizeof(ChangeHeader) + payload_size(); }
};

class PiecePacker {
 public:
  void pack(ByteView piece, Bytes& out);  // appends; a line's worth may be read after the piece
  // Changes with the same effect, until the next call.
  Result<ByteView> unpack(ByteView packed);

 private:
  bool unpack_lines(ChangeHeader header, Reader& rest);

  codec::SplitLinesWriter writer_{codec::this_cpus_simd()};
  codec::SplitLinesReader reader_{codec::this_cpus_simd()};
  Bytes rest_;  // the piece, with two counts in the place of each record of lines
  Bytes piece_;
};

}  // namespace ccr::witness
