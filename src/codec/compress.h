// Compression of bytes that have no pre-image: held replies, and the blocks of a whole image. Any thread may
// call these.
#pragma once

#include <bitset>

#include "base/bytes.h"
#include "base/error.h"
#include "base/page.h"

namespace ccr::codec {

// Appends to `out`. Noise passes through cheaply, and grows by a few bytes.
void compress(ByteView bytes, Bytes& out);
// The result points into `compressed` or into `scratch`, which only grows.
Result<ByteView> decompress(ByteView compressed, size_t max_size, Bytes& scratch);

using PageSet = std::bitset<kPagesPerBlock>;

// Appends the pages of `block` (kBlockSize bytes) that are in `wanted` and are not all zero.
void encode_block(const uint8_t* block, const PageSet& wanted, Bytes& out);
// Writes the pages that the encoding has to their places in `block`, and returns which. Leaves the rest.
Result<PageSet> decode_block(ByteView encoded, uint8_t* block);

}  // namespace ccr::codec
