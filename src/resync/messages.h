// The messages of a resync and of a restore, one to a frame. See docs/formats/resync.md. The calls block, and
// belong to whichever thread has the link.
#pragma once

#include "image/blocks.h"
#include "net/blocking_link.h"

namespace ccr::resync {

enum class Kind : uint8_t {
  // From the end that has the image.
  kSeed = 1,
  kAskHashes,
  kBlocks,
  kFinish,
  kAlive,
  kEnd,
  // From the end that is being filled.
  kHashes,
  kCredit,
  kDone,
  kFailed,
};

struct Message {
  Kind kind;
  uint64_t value = 0;
  BlockNumber first = 0;
  uint32_t count = 0;
  ByteView body;  // lasts until the link's next receive
};

Result<> send(net::BlockingLink& link, const Message& message);
Result<Message> receive_any(net::BlockingLink& link);  // kFailed comes as an error
Result<Message> expect(net::BlockingLink& link, Kind kind);
tl::unexpected<Error> unexpected_message(const Message& message);
void report_failure(net::BlockingLink& link, const Error& error);  // if the link still works

// A checkpoint may be larger than a frame, so it follows its kSeed.
Result<> send_seed(net::BlockingLink& link, const protocol::Checkpoint& checkpoint, BlockNumber block_count);
Result<protocol::Checkpoint> receive_checkpoint(net::BlockingLink& link, const Message& seed);

// The body of a kBlocks for one block. For zeros, the body is empty.
void write_block(const uint8_t* contents, const codec::PageSet& kept, Bytes& body);
Result<image::BlockRun> read_blocks(const Message& message, BlockNumber block_count);

Bytes write_hashes(const image::PageHashes& hashes);
Result<image::PageHashes> read_hashes(ByteView body);

}  // namespace ccr::resync
