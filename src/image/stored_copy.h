// How a copy that stands still moves as it is stored: an image, and the entries that follow it.
#pragma once

#include <map>

#include "base/page.h"
#include "protocol/streams/streams.h"

namespace ccr::image {

// From each key to the next, blocks have the changes of all entries up to this one already.
using BlocksAsOf = std::map<BlockNumber, protocol::Index>;

inline protocol::Index as_of(const BlocksAsOf& blocks, BlockNumber block) {
  const auto after = blocks.upper_bound(block);
  return after == blocks.begin() ? 0 : std::prev(after)->second;
}

struct StoredHead {
  protocol::Checkpoint checkpoint;                   // which the entries follow
  protocol::Index last = checkpoint.position.index;  // the entries reach at least this epoch's end
  protocol::Index exact_from = 0;  // up to this entry, a page may be wrong until one replaces it
  BlocksAsOf blocks_as_of{};
};

// The calls block. One thread calls begin, then several call put at once, and then one calls add.
class StoredSink {
 public:
  virtual ~StoredSink() = default;
  virtual Result<> begin(const StoredHead& head) = 0;
  virtual Result<> put(BlockNumber block, ByteView encoded) = 0;  // each that is not all zeros, in any order
  virtual Result<> add(const protocol::Entry& entry) = 0;
};

}  // namespace ccr::image
